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

  <artifactId>tierlog-storage</artifactId>
  <description>The durable state of a replica.</description>

  <properties>
    <allowed.modules>*:tierlog-protocol,*:tierlog-consensus,*:tierlog-core</allowed.modules>
    <test.concurrent>true</test.concurrent>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.zinnia.tierlog</groupId>
      <artifactId>tierlog-core</artifactId>
    </dependency>
    <dependency>
      <groupId>org.zinnia.tierlog</groupId>
      <artifactId>tierlog-protocol</artifactId>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <executions>
          <execution>
            <id>default-jar</id>
            <configuration>
              <excludes>
                <exclude>**/memory/**</exclude>
              </excludes>
            </configuration>
          </execution>
          <execution>
            <!-- The simulated disk stays off the class path of production. -->
            <id>memory-jar</id>
            <goals>
              <goal>jar</goal>
            </goals>
            <configuration>
              <classifier>memory</classifier>
              <includes>
                <include>**/memory/**</include>
              </includes>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
