<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.stageflow</groupId>
    <artifactId>stageflow-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>stageflow-api</artifactId>

  <dependencies>
    <dependency>
      <groupId>io.stageflow</groupId>
      <artifactId>stageflow-control</artifactId>
      <version>${project.version}</version>
    </dependency>
    <!-- For HalfClosure, which only front ends on Netty call. -->
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-transport-classes-epoll</artifactId>
      <optional>true</optional>
    </dependency>
    <dependency>
      <groupId>io.stageflow</groupId>
      <artifactId>stageflow-test-support</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
