<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
  xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.mixvote</groupId>
    <artifactId>mixvote</artifactId>
    <version>0.3.0</version>
  </parent>
  <artifactId>mixvote-tlog</artifactId>
  <description>Merkle proofs, signed checkpoints, receipts and blob ids</description>

  <dependencies>
    <dependency>
      <groupId>org.mixvote</groupId>
      <artifactId>mixvote-common</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.bouncycastle</groupId>
      <artifactId>bcprov-jdk18on</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
  </dependencies>
</project>
