<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.slicerelay</groupId>
    <artifactId>slicerelay-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>slicerelay-simulation</artifactId>
  <description>The deterministic simulation of relays and offices</description>

  <dependencies>
    <dependency>
      <groupId>dev.slicerelay</groupId>
      <artifactId>slicerelay-relay</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>dev.slicerelay</groupId>
      <artifactId>slicerelay-relay</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>dev.slicerelay</groupId>
      <artifactId>slicerelay-office</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>dev.slicerelay</groupId>
      <artifactId>slicerelay-testkit</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- With more processors, a store appends rows in the order of its threads, and a seed's disk fault hits another row. -->
          <argLine>--enable-native-access=ALL-UNNAMED -Xmx2g -XX:ActiveProcessorCount=1 ${test.java.options}</argLine>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
