<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.tidepool</groupId>
    <artifactId>tidepool</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>tidepool-replica</artifactId>
  <description>The acceptor and its log</description>

  <dependencies>
    <dependency>
      <groupId>dev.tidepool</groupId>
      <artifactId>tidepool-protocol</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
