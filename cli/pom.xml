<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.slicerelay</groupId>
    <artifactId>slicerelay-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>slicerelay-cli</artifactId>
  <description>The slicerelay command and the release archive</description>

  <dependencies>
    <dependency>
      <groupId>dev.slicerelay</groupId>
      <artifactId>slicerelay-office</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.slicerelay</groupId>
      <artifactId>slicerelay-relay</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.slicerelay</groupId>
      <artifactId>slicerelay-bench</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
    </dependency>
  </dependencies>
</project>
