package org.mixvote.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.mixvote.common.Directories;
import org.mixvote.rehearsal.cluster.JavaCommand;

/** Runs the shell blocks of the deployment guide in order, each party in its own directory. */
final class GuideRunner implements AutoCloseable {
  private static final Pattern BLOCK = Pattern.compile("```sh\n(.*?)```", Pattern.DOTALL);
  private static final List<String> JVM_OPTIONS =
      List.of("-Xmx400m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData");

  private final Path root;
  private final Map<String, List<String>> partiesByLabel;
  private final String guide = Files.readString(Path.of("../docs/deployment.md"));
  private final Iterator<String> blocks = listBlocks(guide).iterator();
  private final Map<String, String> variables = new HashMap<>();
  private final Map<String, String> addressOptionsByParty = new HashMap<>();
  private final Map<String, Process> servers = new HashMap<>();
  private final List<Process> processes = new ArrayList<>();

  /** {@code partiesByLabel} gives the parties for the comment with which a block starts. */
  GuideRunner(Path root, Map<String, List<String>> partiesByLabel) throws IOException {
    this.root = root;
    this.partiesByLabel = partiesByLabel;
    Path launcher = Files.createDirectory(root.resolve("bin")).resolve("mixvote");
    Files.writeString(
        launcher,
        JavaCommand.buildCommand(JVM_OPTIONS, Main.class).stream()
            .collect(Collectors.joining("' '", "#!/bin/sh\nexec '", "' \"$@\"\n")));
    Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
    variables.put("PATH", launcher.getParent() + ":" + System.getenv("PATH"));
    Files.createDirectory(getPublicDirectory());
  }

  static List<String> listBlocks(String document) {
    return BLOCK.matcher(document).results().map(match -> match.group(1)).toList();
  }

  /** Returns the directory of all files that have passed from one party to another. */
  Path getPublicDirectory() {
    return root.resolve("public");
  }

  void setVariable(String name, Object value) {
    variables.put(name, value.toString());
  }

  /** Sets the variable {@code ADDRESS_OPTIONS} of one party. It is empty for the others. */
  void setAddressOptions(String party, String options) {
    addressOptionsByParty.put(party, options);
  }

  boolean hasNextBlock() {
    return blocks.hasNext();
  }

  /**
   * Runs the next block, which must contain {@code command}, and returns the output of its parties.
   * They type {@code inputLines} on a terminal.
   */
  String runBlock(String command, String... inputLines) throws IOException, InterruptedException {
    return runScript(takeBlock(command), inputLines);
  }

  /** Like {@link #runBlock}, for a block of any document. */
  String runScript(String block, String... inputLines) throws IOException, InterruptedException {
    Map<String, Process> running = new LinkedHashMap<>();
    for (String party : listParties(block)) {
      running.put(party, startShell(party, block, party + ".log", List.of(inputLines)));
    }
    StringBuilder outputs = new StringBuilder();
    for (Map.Entry<String, Process> entry : running.entrySet()) {
      int exitStatus = entry.getValue().waitFor();
      String output = Files.readString(root.resolve(entry.getKey() + ".log"));
      assertThat(exitStatus).as("%s ran%n%s%s", entry.getKey(), block, output).isZero();
      publishOutbox(entry.getKey());
      outputs.append(output);
    }
    return outputs.toString();
  }

  /** Starts the next block, whose last command is a server. */
  void startServers(String command) throws IOException {
    startScript(takeBlock(command));
  }

  void startScript(String block) throws IOException {
    for (String party : listParties(block)) {
      servers.put(party, startShell(party, block, party + "-server.log", List.of()));
    }
  }

  void assertServersAlive() throws IOException {
    for (Map.Entry<String, Process> server : servers.entrySet()) {
      assertThat(server.getValue().isAlive())
          .as("%s", Files.readString(root.resolve(server.getKey() + "-server.log")))
          .isTrue();
    }
  }

  void killServer(String party) {
    killShell(servers.remove(party));
  }

  /** Kills a party's server and removes its directory. Only its backup remains. */
  void destroyMachine(String party) throws IOException {
    killServer(party);
    Files.move(root.resolve(party), root.resolve("destroyed-" + party));
  }

  @Override
  public void close() {
    processes.forEach(GuideRunner::killShell);
  }

  private String takeBlock(String command) {
    String block = blocks.next();
    assertThat(block)
        .contains("mixvote " + command)
        .as("a path outside the party's directory")
        .doesNotContainPattern("\\.\\.|[\\s\"'=][/~]");
    return block;
  }

  private List<String> listParties(String block) {
    return partiesByLabel.get(block.substring("# ".length(), block.indexOf('\n')));
  }

  private Process startShell(String party, String block, String logName, List<String> inputLines)
      throws IOException {
    fillInbox(party);
    ProcessBuilder builder =
        inputLines.isEmpty()
            ? new ProcessBuilder("bash", "-euc", block)
            : new ProcessBuilder("script", "-qec", "bash -euc \"$BLOCK\"", "/dev/null");
    builder.environment().putAll(variables);
    builder
        .environment()
        .putAll(
            Map.of(
                "BLOCK",
                block,
                "SHELL",
                "/bin/sh",
                "PARTY",
                party,
                "ROLE",
                party.replaceAll("-.*", ""),
                "NAME",
                "Operator of " + party,
                "ADDRESS_OPTIONS",
                addressOptionsByParty.getOrDefault(party, ""),
                "BACKUP",
                Files.createDirectories(root.resolve("backup-" + party)).toString()));
    Process process =
        builder
            .directory(root.resolve(party).toFile())
            .redirectErrorStream(true)
            .redirectOutput(root.resolve(logName).toFile())
            .start();
    processes.add(process);
    for (String line : inputLines) {
      process.outputWriter(UTF_8).append(line).append('\n').flush();
    }
    return process;
  }

  private void fillInbox(String party) throws IOException {
    Path inbox = Files.createDirectories(root.resolve(party).resolve("inbox"));
    for (Path file : Directories.listFiles(getPublicDirectory())) {
      if (Files.notExists(inbox.resolve(file.getFileName()))) {
        Files.copy(file, inbox.resolve(file.getFileName()));
      }
    }
  }

  /** Publishes only files that the guide's table calls public. */
  private void publishOutbox(String party) throws IOException {
    int tableStart = guide.indexOf("| Public file |");
    String table = guide.substring(tableStart, guide.indexOf("\n\n", tableStart));
    String glob =
        Pattern.compile("`(.*?)`")
            .matcher(table)
            .results()
            .map(match -> match.group(1))
            .collect(Collectors.joining(",", "glob:{", "}"));
    for (Path file :
        Directories.listFiles(Files.createDirectories(root.resolve(party).resolve("outbox")))) {
      assertThat(file.getFileName())
          .matches(root.getFileSystem().getPathMatcher(glob)::matches, glob);
      Files.move(file, getPublicDirectory().resolve(file.getFileName()));
    }
  }

  private static void killShell(Process shell) {
    if (shell.isAlive()) {
      List<ProcessHandle> children = shell.children().toList();
      shell.descendants().forEach(ProcessHandle::destroyForcibly);
      // A restart needs the server's locks and ports.
      children.forEach(child -> child.onExit().join());
      shell.destroyForcibly().onExit().join();
    }
  }
}
