<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.stageflow</groupId>
    <artifactId>stageflow-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>stageflow-server</artifactId>

  <dependencies>
    <dependency>
      <groupId>io.stageflow</groupId>
      <artifactId>stageflow-mail</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <version>1.5.1</version>
      <scope>test</scope>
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
          <!-- These tests mostly wait for node processes. ProductionCluster gives each fork a port range. -->
          <forkCount>3</forkCount>
          <systemPropertyVariables>
            <stageflow.forkNumber>$${surefire.forkNumber}</stageflow.forkNumber>
          </systemPropertyVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
