package org.mixvote.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Runs the launchers' shell functions in an ASCII locale. */
class LaunchScriptTest {
  @TempDir Path directory;

  @Test
  void passesUtf8ArgumentsAndFileNames() throws Exception {
    runScript(
        """
        exec_java "$JAVA_HOME" unused -cp "$CLASSPATH" org.mixvote.cli.Main \\
          keygen --role mixer --name Zürich --key schlüssel --identity identity.json &
        wait $!
        rm schlüssel
        """);
    assertThat(Files.readString(directory.resolve("identity.json"))).contains("\"Zürich\"");
  }

  @Test
  void deletesEarlierOutputBeforeABuild() throws Exception {
    List<Path> staleFiles =
        List.of(
            createFile("cli/target/lib/removed.jar"),
            createFile("math/target/classes/removed.properties"),
            createFile("math/target/generated-sources/kernels/Removed.java"));
    Path archive = createFile("client/target/archives/manifest.json");
    runScript(
        """
        project_root="$PWD/a checkout"
        toolchain_directory="$project_root/.toolchain"
        mvn() { :; }
        build_module cli
        """);
    assertThat(staleFiles).noneMatch(Files::exists);
    assertThat(archive).exists();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void failsIfTheResultCannotBeWritten() throws Exception {
    runScript(
        """
        (exec_java "$JAVA_HOME" unused -cp "$CLASSPATH" org.mixvote.cli.Main \\
          keygen --role mixer --name A --key key --identity identity.json) >/dev/full 2>errors ||
          echo "exit status $?" >>errors
        """);
    assertThat(directory.resolve("errors")).content().contains("standard output", "exit status 1");
  }

  @Test
  void modulesOfThePackageDecodeExtendedCharsets() throws Exception {
    Files.writeString(
        directory.resolve("voters.csv"),
        "id,name,address\n1,Jürg Lee,1 High Street\n",
        Charset.forName("MacRoman"));
    runScript(
        """
        exec_java "$JAVA_HOME" unused --limit-modules "java.se,jdk.unsupported,$extra_runtime_modules" \\
          -cp "$CLASSPATH" org.mixvote.cli.Main \\
          election check-voters voters.csv --report report.csv --encoding MacRoman
        """);
    assertThat(directory.resolve("report.csv")).exists();
  }

  @Test
  void packageRefusesAJarOfAnotherRelease() throws Exception {
    runScript(
        """
        mkdir -p bin lib runtime/bin
        ln -s "$project_root/scripts" scripts
        printf '#!/bin/sh\\n' >runtime/bin/java
        chmod +x runtime/bin/java
        cp scripts/package-launcher.sh bin/mixvote
        touch lib/cli-2.jar
        echo "0  ./lib/cli-2.jar" >SHA256SUMS
        bash bin/mixvote --version
        touch lib/cli-1.jar
        bash bin/mixvote --version 2>errors || echo "exit status $?" >>errors
        """);
    assertThat(directory.resolve("errors")).content().contains("cli-1.jar", "exit status 1");
  }

  private Path createFile(String name) throws IOException {
    Path file = directory.resolve("a checkout").resolve(name);
    Files.createDirectories(file.getParent());
    return Files.createFile(file);
  }

  private void runScript(String script) throws Exception {
    Files.writeString(
        directory.resolve("script"), "source \"$project_root/scripts/build.sh\"\n" + script);
    Process process =
        new ProcessBuilder(
                "env",
                "LC_ALL=C",
                "project_root=" + Path.of("..").toRealPath(),
                "JAVA_HOME=" + System.getProperty("java.home"),
                "CLASSPATH=" + System.getProperty("java.class.path"),
                "bash",
                "-eu",
                "script")
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .start();
    String output = process.inputReader().readAllAsString();
    assertThat(process.waitFor()).as("%s", output).isZero();
  }
}
