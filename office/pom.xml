<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.slicerelay</groupId>
    <artifactId>slicerelay-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>slicerelay-office</artifactId>
  <description>The office node, which an application can embed</description>

  <dependencies>
    <dependency>
      <groupId>dev.slicerelay</groupId>
      <artifactId>slicerelay-core</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.xerial</groupId>
      <artifactId>sqlite-jdbc</artifactId>
    </dependency>
    <dependency>
      <groupId>org.postgresql</groupId>
      <artifactId>postgresql</artifactId>
    </dependency>
    <!-- The compiler warns about the driver's annotations unless it can load them. -->
    <dependency>
      <groupId>org.checkerframework</groupId>
      <artifactId>checker-qual</artifactId>
      <version>3.55.1</version>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>dev.slicerelay</groupId>
      <artifactId>slicerelay-testkit</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
