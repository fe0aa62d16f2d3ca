<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.tidepool</groupId>
    <artifactId>tidepool</artifactId>
    <version>0.9.0</version>
  </parent>
  <artifactId>tidepool-replica</artifactId>
  <description>The acceptor and its log</description>

  <properties>
    <!-- No test here waits on a real clock. -->
    <tests.perCore>1</tests.perCore>
    <tests.methods>concurrent</tests.methods>
  </properties>

  <dependencies>
    <dependency>
      <groupId>dev.tidepool</groupId>
      <artifactId>tidepool-core</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.tidepool</groupId>
      <artifactId>tidepool-protocol</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.tidepool</groupId>
      <artifactId>tidepool-protocol</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <!-- Shares the simulated disk with the tests of other modules. -->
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
