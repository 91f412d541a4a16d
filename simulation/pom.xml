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
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
      <version>1.6.8</version>
      <optional>true</optional>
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
          <systemPropertyVariables>
            <logback.configurationFile>io/stageflow/simulation/logback.xml</logback.configurationFile>
          </systemPropertyVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
