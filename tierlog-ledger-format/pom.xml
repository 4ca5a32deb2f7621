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

  <artifactId>tierlog-ledger-format</artifactId>
  <description>The ledger's instructions, outcomes, rows and proofs, which its rules and the SDK share.</description>

  <properties>
    <allowed.modules>*:tierlog-protocol</allowed.modules>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.zinnia.tierlog</groupId>
      <artifactId>tierlog-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>org.zinnia.tierlog</groupId>
      <artifactId>tierlog-protocol</artifactId>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
