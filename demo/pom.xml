<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.slicerelay</groupId>
    <artifactId>slicerelay-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>slicerelay-demo</artifactId>
  <description>The demo and the Finvale workload</description>

  <dependencies>
    <dependency>
      <groupId>dev.slicerelay</groupId>
      <artifactId>slicerelay-testkit</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
