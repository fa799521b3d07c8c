<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>pay.tessaly</groupId>
    <artifactId>tessaly-pay</artifactId>
    <version>0.8.0</version>
  </parent>

  <artifactId>tessaly-daemon</artifactId>
  <description>The process of a node: its entry point, its log and its rehearsal.</description>

  <dependencies>
    <dependency>
      <groupId>pay.tessaly</groupId>
      <artifactId>tessaly-node</artifactId>
    </dependency>
    <!-- The rehearsal sells against it. -->
    <dependency>
      <groupId>pay.tessaly</groupId>
      <artifactId>tessaly-gateway-simulator</artifactId>
    </dependency>
    <!-- Netty reads a private key that isn't in PKCS #8 only with it. -->
    <dependency>
      <groupId>org.bouncycastle</groupId>
      <artifactId>bcpkix-jdk18on</artifactId>
      <scope>runtime</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <!-- ./tpay gives a node only this jar, whose manifest names the others by the names that they have in lib/. -->
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <archive>
            <manifest>
              <addClasspath>true</addClasspath>
              <classpathLayoutType>custom</classpathLayoutType>
              <customClasspathLayout>$${artifact.artifactId}$${dashClassifier?}.jar</customClasspathLayout>
            </manifest>
          </archive>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
