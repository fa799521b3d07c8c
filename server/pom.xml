<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>pay.tessaly</groupId>
    <artifactId>tessaly-pay</artifactId>
    <version>0.2.2</version>
  </parent>

  <artifactId>tessaly-server</artifactId>
  <description>The node: runs the money rules on the cluster and serves the API.</description>

  <dependencies>
    <dependency>
      <groupId>pay.tessaly</groupId>
      <artifactId>tessaly-money</artifactId>
    </dependency>
    <dependency>
      <groupId>pay.tessaly</groupId>
      <artifactId>tessaly-cluster</artifactId>
    </dependency>
    <dependency>
      <groupId>pay.tessaly</groupId>
      <artifactId>tessaly-http</artifactId>
    </dependency>
    <dependency>
      <groupId>tools.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>de.siegmar</groupId>
      <artifactId>fastcsv</artifactId>
    </dependency>
    <dependency>
      <groupId>tools.jackson.dataformat</groupId>
      <artifactId>jackson-dataformat-yaml</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>io.prometheus</groupId>
      <artifactId>prometheus-metrics-model</artifactId>
    </dependency>
    <dependency>
      <groupId>io.prometheus</groupId>
      <artifactId>prometheus-metrics-exposition-textformats</artifactId>
    </dependency>
  </dependencies>

  <build>
    <resources>
      <resource>
        <directory>src/main/resources</directory>
      </resource>
      <resource>
        <directory>../console/src/main</directory>
        <targetPath>console</targetPath>
      </resource>
    </resources>
  </build>
</project>
