<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.tidepool</groupId>
    <artifactId>tidepool</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>tidepool-control</artifactId>
  <description>The control plane: roster, health, catalog, disk trust and repair</description>

  <dependencies>
    <dependency>
      <groupId>dev.tidepool</groupId>
      <artifactId>tidepool-replica</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
