<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.tidepool</groupId>
    <artifactId>tidepool</artifactId>
    <version>0.9.0</version>
  </parent>
  <artifactId>tidepool-protocol</artifactId>
  <description>What nodes and clients share: messages, the proposer and discovery. It has no I/O of its own</description>

  <properties>
    <!-- No test here waits on a real clock. -->
    <tests.perCore>1</tests.perCore>
    <tests.methods>concurrent</tests.methods>
  </properties>

  <dependencies>
    <dependency>
      <groupId>dev.tidepool</groupId>
      <artifactId>tidepool-values</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit-junit6</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <!-- Shares the simulated clock and network, and the marks of tests, with the tests of other modules. -->
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <executions>
          <execution>
            <goals>
              <goal>test-jar</goal>
            </goals>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
