<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
  xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.mixvote</groupId>
    <artifactId>mixvote</artifactId>
    <version>0.3.0</version>
  </parent>
  <artifactId>mixvote-administration</artifactId>
  <description>The work of officials and registrars</description>

  <dependencies>
    <dependency>
      <groupId>org.mixvote</groupId>
      <artifactId>mixvote-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.apache.commons</groupId>
      <artifactId>commons-csv</artifactId>
    </dependency>
    <dependency>
      <groupId>com.ibm.icu</groupId>
      <artifactId>icu4j</artifactId>
    </dependency>
    <dependency>
      <groupId>com.google.zxing</groupId>
      <artifactId>core</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.dataformat</groupId>
      <artifactId>jackson-dataformat-toml</artifactId>
    </dependency>
    <dependency>
      <groupId>org.mixvote</groupId>
      <artifactId>mixvote-election</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <resources>
      <resource>
        <directory>src/main/resources</directory>
      </resource>
      <!-- The page's texts, which a translation file must cover. -->
      <resource>
        <directory>../web/src/page/text</directory>
        <includes>
          <include>english.ts</include>
        </includes>
        <targetPath>org/mixvote/administration/translation</targetPath>
      </resource>
    </resources>
  </build>
</project>
