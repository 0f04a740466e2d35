package org.mixvote.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.SimpleFileServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.election.participant.IdentityFile;

/** From the operators' signed addresses to nodes that start from one URL. */
class SignedAddressesTest {
  private static final List<String> NODES =
      List.of("mixer-1", "replica-3", "replica-2", "replica-1", "replica-0", "mixer-0");
  private static final String COLLECT_COMMAND =
      "election addresses --manifest ./public/manifest.json --output ./new-addresses.json --identity ./public/registrar-0.json";

  private ReleaseFixture fixture;

  @BeforeEach
  void extractFixture(@TempDir Path directory) throws Exception {
    fixture = ReleaseFixture.extractRelease("194d8c7", directory);
  }

  @Test
  void collectsSignedAddressesInManifestOrder() throws Exception {
    StringBuilder command = new StringBuilder(COLLECT_COMMAND);
    for (String node : NODES) {
      fixture.runCommand(command.toString()).assertFailure(1, "no identity file has addresses");
      command.append(' ').append(writeIdentity(node, "signed", 7001));
    }
    fixture
        .runCommand(command + " " + writeIdentity("mixer-0", "moved", 7009))
        .assertFailure(1, "different addresses");
    Path forgedFile = fixture.resolvePath("moved-mixer-0.json");
    Files.writeString(forgedFile, Files.readString(forgedFile).replace(":7009", ":7010"));
    fixture
        .runCommand(COLLECT_COMMAND + " ./moved-mixer-0.json")
        .assertFailure(1, "identity.addresses");

    fixture.runCommand(command.toString()).assertSuccess();

    AddressBook addresses = AddressBook.read(fixture.resolvePath("new-addresses.json"));
    assertThat(addresses.getPublicUrls())
        .map(url -> url.getHost().substring(0, 9))
        .containsExactly("replica-0", "replica-1", "replica-2", "replica-3");
    assertThat(addresses.mixers().getLast().node()).hasToString("mixer-1.example.org:7001");
  }

  @Test
  @ExpectedToFail(
      value = "signed addresses name no election or date",
      withExceptions = AssertionError.class)
  void refusesAnOutdatedIdentityFile() {
    StringBuilder command = new StringBuilder(COLLECT_COMMAND);
    NODES.forEach(node -> command.append(' ').append(writeIdentity(node, "outdated", 7001)));
    writeIdentity("mixer-0", "moved", 7009);

    assertThat(fixture.runCommand(command.toString()).exitStatus()).isOne();
  }

  @Test
  void keygenWritesNothingForIncompleteAddresses() throws Exception {
    String command =
        "keygen --name A --key ./new.key --identity ./new.json --node a.example:1 --role ";

    fixture.runCommand(command + "replica").assertFailure(2, "--consensus");
    fixture.runCommand(command + "mixer").assertSuccess();

    assertThat(IdentityFile.read(fixture.resolvePath("new.json")).addresses()).isNotNull();
  }

  @Test
  void initializesNodesFromAUrl() throws Exception {
    HttpServer server =
        SimpleFileServer.createFileServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            fixture.root(),
            SimpleFileServer.OutputLevel.NONE);
    server.start();
    try {
      String url = " --from http://127.0.0.1:" + server.getAddress().getPort() + "/public";
      String id = " --election-id " + fixture.readManifest().getElectionId();
      String mixer = "mixer init --key ./mixer-0/secret.key --data-directory ./new-mixer/data";
      String replica = "replica init --key ./replica-0/secret.key --data-directory ./new-replica";
      Path rollFile = fixture.resolvePath("public/roll.bin");

      fixture
          .runCommand(mixer + url + " --election-id " + "0".repeat(64))
          .assertFailure(1, "manifest.election_id");
      fixture.runCommand(mixer + url + id).assertFailure(1, "addresses.signature", "replica");
      String signedText = signLoopbackAddresses();
      Path publishedFile = fixture.resolvePath("public/addresses.json");
      Files.writeString(publishedFile, signedText.replace("127.0.0.1:7100", "127.0.0.1:7199"));
      fixture.runCommand(mixer + url + id).assertFailure(1, "addresses.signature", "mixer");
      assertThat(fixture.resolvePath("new-mixer/data/addresses.json")).doesNotExist();
      Files.writeString(publishedFile, signedText);
      fixture.runCommand(mixer + url + id).assertSuccess();
      fixture.runCommand(replica + url + id).assertFailure(1, "roll.bin: the status is 404");
      Files.write(rollFile, new byte[1000]);
      fixture.runCommand(replica + url + id).assertFailure(1, "it has more than");
      Files.write(rollFile, Files.readAllBytes(fixture.resolvePath("public/roll-registrar-0.bin")));
      fixture.runCommand(replica + url + id).assertSuccess();
    } finally {
      server.stop(0);
    }

    assertThat(fixture.resolvePath("new-replica/pinned/roll.bin")).isNotEmptyFile();
    assertThat(fixture.resolvePath("new-replica")).isDirectoryNotContaining("glob:**downloaded*");
    assertThat(fixture.resolvePath("new-mixer/data/addresses.json"))
        .hasSameBinaryContentAs(fixture.resolvePath("public/addresses.json"));
  }

  @Test
  void draftWarnsOfTheKeysOfAnEarlierElection() {
    String command = "election preview ./officials/election.toml";

    assertThat(fixture.runCommand(command).assertSuccess().output())
        .doesNotContain("earlier election");
    assertThat(
            fixture
                .runCommand(command + " --earlier-manifest ./public/manifest.json")
                .assertSuccess()
                .output())
        .contains("Warning: mixer 1", "earlier election");
  }

  /** Returns an addresses file in which the last mixer has port 7100. */
  private String signLoopbackAddresses() throws Exception {
    StringBuilder command = new StringBuilder(COLLECT_COMMAND);
    for (String node : NODES) {
      int port = 7100 + 10 * NODES.indexOf(node);
      command.append(' ').append(writeIdentity(node, "local", "127.0.0.1", port));
    }
    fixture.runCommand(command.toString()).assertSuccess();
    return Files.readString(fixture.resolvePath("new-addresses.json"));
  }

  private String writeIdentity(String node, String prefix, int port) {
    return writeIdentity(node, prefix, node + ".example.org", port);
  }

  private String writeIdentity(String node, String prefix, String host, int port) {
    String file = "./" + prefix + "-" + node + ".json";
    fixture
        .runCommand(
            "key identity --key ./%s/secret.key --identity %s --node %s:%s"
                    .formatted(node, file, host, port)
                + (node.equals("mixer-1") ? " --passphrase-file ./mixer-1/passphrase" : "")
                + (node.startsWith("replica")
                    ? " --consensus %1$s:%2$s --public-url http://%1$s:%3$s --public-listener 127.0.0.1:%3$s"
                        .formatted(host, port + 1, port + 2)
                    : ""))
        .assertSuccess();
    return file;
  }
}
