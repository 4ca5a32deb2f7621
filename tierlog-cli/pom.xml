<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>org.zinnia.tierlog</groupId>
    <artifactId>tierlog-parent</artifactId>
    <version>0.6.0</version>
  </parent>

  <artifactId>tierlog-cli</artifactId>
  <description>The tierlog command.</description>

  <properties>
    <allowed.modules>*:tierlog-protocol,*:tierlog-ledger-format,*:tierlog-runtime,*:tierlog-consensus,*:tierlog-core,*:tierlog-dissemination,*:tierlog-mempool,*:tierlog-ordering,*:tierlog-execution,*:tierlog-replica,*:tierlog-storage,*:tierlog-ledger,*:tierlog-server,*:tierlog-client,*:tierlog-gateway,*:tierlog-lab</allowed.modules>
    <test.concurrent>true</test.concurrent>
    <test.methodMode>same_thread</test.methodMode>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.zinnia.tierlog</groupId>
      <artifactId>tierlog-server</artifactId>
    </dependency>
    <dependency>
      <groupId>org.zinnia.tierlog</groupId>
      <artifactId>tierlog-gateway</artifactId>
    </dependency>
    <dependency>
      <groupId>org.zinnia.tierlog</groupId>
      <artifactId>tierlog-lab</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>org.zinnia.tierlog</groupId>
      <artifactId>tierlog-protocol</artifactId>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.zinnia.tierlog</groupId>
      <artifactId>tierlog-client</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <environmentVariables>
            <SOFTHSM2_CONF>${project.build.directory}/softhsm2.conf</SOFTHSM2_CONF>
          </environmentVariables>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <executions>
          <execution>
            <goals>
              <goal>test-jar</goal>
            </goals>
            <configuration>
              <!-- tierlog-lab-cli resolves this jar even under maven.test.skip, when it is empty. -->
              <skip>false</skip>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <!-- The tests of the guides build the production package from these jars. -->
            <id>list-runtime-jars</id>
            <phase>package</phase>
            <goals>
              <goal>build-classpath</goal>
            </goals>
            <configuration>
              <includeScope>runtime</includeScope>
              <outputFile>${project.build.directory}/runtime-class-path</outputFile>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <profile>
      <id>quick</id>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-dependency-plugin</artifactId>
            <executions>
              <execution>
                <!-- These jars, and this module's, make up the production package. -->
                <id>stage-runtime-jars</id>
                <phase>package</phase>
                <goals>
                  <goal>copy-dependencies</goal>
                </goals>
                <configuration>
                  <includeScope>runtime</includeScope>
                  <outputDirectory>${project.build.directory}/lib</outputDirectory>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
