<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.slicerelay</groupId>
    <artifactId>slicerelay-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>slicerelay-system-tests</artifactId>
  <description>Multi-process tests and import rules</description>

  <properties>
    <!-- These tests run concurrently inside one JVM. -->
    <forkCount>1</forkCount>
  </properties>
  <dependencies>
    <dependency>
      <groupId>dev.slicerelay</groupId>
      <artifactId>slicerelay-cli</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.slicerelay</groupId>
      <artifactId>slicerelay-bench</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.slicerelay</groupId>
      <artifactId>slicerelay-fault-test</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.seleniumhq.selenium</groupId>
      <artifactId>selenium-chrome-driver</artifactId>
      <version>4.38.0</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>${project.groupId}</groupId>
      <artifactId>slicerelay-relay</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
