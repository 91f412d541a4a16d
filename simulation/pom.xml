<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.stageflow</groupId>
    <artifactId>stageflow-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>stageflow-simulation</artifactId>

  <dependencies>
    <dependency>
      <groupId>io.stageflow</groupId>
      <artifactId>stageflow-cluster</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.stageflow</groupId>
      <artifactId>stageflow-test-support</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- These tests use virtual time, and no ports. -->
          <forkCount>0.5C</forkCount>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
