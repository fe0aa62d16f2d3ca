<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.tidepool</groupId>
    <artifactId>tidepool</artifactId>
    <version>0.9.0</version>
  </parent>
  <artifactId>tidepool-values</artifactId>
  <description>Names, a cell's state and actions, ballots and votes, and their encodings</description>

  <properties>
    <!-- No test here waits on a real clock. -->
    <tests.perCore>1</tests.perCore>
    <tests.methods>concurrent</tests.methods>
  </properties>
</project>
