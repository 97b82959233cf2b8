<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.slicerelay</groupId>
    <artifactId>slicerelay-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>slicerelay-bench</artifactId>
  <description>Benchmark harness</description>

  <dependencies>
    <dependency>
      <groupId>dev.slicerelay</groupId>
      <artifactId>slicerelay-demo</artifactId>
      <version>${project.version}</version>
    </dependency>
    <!-- Only the checksum-only clients use the product's code. -->
    <dependency>
      <groupId>dev.slicerelay</groupId>
      <artifactId>slicerelay-office</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
  </dependencies>
</project>
