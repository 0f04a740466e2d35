package org.mixvote.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.client.status.ElectionStatus;
import org.mixvote.client.status.StatusClient;
import org.mixvote.common.Directories;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.rehearsal.cluster.LoopbackPorts;
import org.mixvote.transport.VertxFactory;
import org.mixvote.transport.http.HttpEndpoint;
import org.mixvote.trustee.node.ResourceStack;

/** Reissues and postpones twice, on a board whose manifest closes at an offset of one hour. */
class SupersededProposalTest {
  private static final String REGISTRAR =
      " --key ./registrar-0/secret.key --data-directory ./registrar-0/data --manifest ./public/manifest.json";
  private static final String LETTER = REGISTRAR + " --url https://vote.example.org";
  private static final String REPRINT =
      "registrar letters --first-voter 9 --last-voter 9" + LETTER + " --output-directory ";

  private final ResourceStack resources = new ResourceStack();
  private final Vertx vertx = VertxFactory.createVertx(1);
  private ReleaseFixture fixture;
  private AddressBook addresses;

  @AfterEach
  void closeResources() {
    resources.close();
    vertx.close().await();
  }

  @Test
  @Timeout(300)
  void lettersStateTheCurrentCodeAddressAndLocalClosingTime(@TempDir Path directory)
      throws Exception {
    startReplicas(directory);
    String firstPostponement = logPostponement("early", "2130-03-05T11:00Z");
    runCommand(REPRINT + "./typed-in-utc --postponement ./early.receipt").assertSuccess();
    assertThat(readLetter("typed-in-utc")).contains("5 March 2130, 12:00 (UTC+01:00)");
    logPostponement("late", "2130-03-26T12:00+02:00");
    String firstReissue = logReissue("first");
    assertThat(runCommand(REPRINT + "./unconfirmed").assertSuccess().errors())
        .contains("you signed a later reissue");

    String letter =
        "reissue letter ./first.receipt --output ./first.html --address-line Newtown" + LETTER;
    runCommand(letter).assertFailure(1, "postponement.missing");
    runCommand(letter + " --postponement ./early.receipt")
        .assertFailure(1, "postponement.superseded");
    runCommand(letter + " --postponement ./late.receipt").assertSuccess();
    assertThat(fixture.resolvePath("first.html"))
        .content(UTF_8)
        .contains("2130, 12:00 (UTC+02:00)");

    logReissue("second");
    assertThat(runCommand(firstReissue + "./repeated.receipt").assertSuccess().output())
        .contains("superseded")
        .doesNotContain("in effect");
    assertThat(runCommand(firstPostponement + "./repeated-early.receipt").assertSuccess().output())
        .contains("superseded");
    runCommand("reissue letter ./repeated.receipt --output ./revoked.html" + LETTER)
        .assertFailure(1, "reissue.superseded");

    runCommand("reissue letter ./second.receipt --output ./second.html" + LETTER).assertSuccess();
    assertThat(fixture.resolvePath("second.html")).content(UTF_8).contains("Newtown");
    runCommand("reissue letter ./first.receipt --output ./revoked.html" + LETTER)
        .assertFailure(1, "reissue.superseded");
    assertThat(runCommand(REPRINT + "./reprint").assertSuccess().errors())
        .doesNotContain("later reissue");
    assertThat(fixture.readCodes("reprint")).hasSize(1).isEqualTo(fixture.readCodes("second.html"));
    assertThat(List.of(readLetter("reprint"), readLetter("second.html")))
        .allSatisfy(text -> assertThat(text).contains("26 March 2130, 12:00 (UTC+02:00)"));
    runCommand(REPRINT + "./outdated --postponement ./early.receipt")
        .assertFailure(1, "postponement.superseded");

    Files.writeString(fixture.resolvePath("registrar-0/data/reissues/postponement.receipt"), "");
    runCommand(REPRINT + "./damaged").assertFailure(1, "is damaged; pass");
    runCommand(REPRINT + "./repaired --postponement ./late.receipt").assertSuccess();
    assertThat(readLetter("repaired")).contains("26 March 2130");
    assertDamageAdmitsNoOlderPostponement();
  }

  private void assertDamageAdmitsNoOlderPostponement() throws IOException {
    Path storedFile = fixture.resolvePath("registrar-0/data/reissues/postponement.receipt");
    String intactText = Files.readString(storedFile);
    String alteredText = intactText.replace("\nindex", "\nindey");
    String command = REPRINT + "./outdated --postponement ./early.receipt";
    for (String text : List.of(alteredText, "")) {
      Files.writeString(storedFile, text);
      assertThat(runCommand(command).assertFailure(1, "postponement.superseded").errors())
          .doesNotContain("replaces it");
    }
    Files.delete(storedFile);
    runCommand(command).assertFailure(1, "postponement.superseded");
    runCommand(REPRINT + "./outdated").assertFailure(1, "postponement.missing");

    // Release 0.2.0 stored only the receipt.
    Files.delete(storedFile.resolveSibling("postponement-1"));
    Files.delete(storedFile.resolveSibling("postponement-2"));
    Files.writeString(storedFile, alteredText);
    runCommand(command).assertFailure(1, "postponement.superseded");
    Files.writeString(storedFile, intactText);
    runCommand(REPRINT + "./upgraded").assertSuccess();
    Files.writeString(storedFile, "");
    runCommand(command).assertFailure(1, "postponement.superseded");
  }

  @Test
  @Timeout(300)
  void oneReplicaEstablishesNoStateButStopsOutdatedLetters(@TempDir Path directory)
      throws Exception {
    startReplicas(directory);
    String postponement = logPostponement("early", "2130-03-05T12:00+01:00");
    logPostponement("late", "2130-03-06T12:00+01:00");
    String reissue = logReissue("first");
    String board = "--addresses ./addresses.json";
    NonCollectingProxy proxy = new NonCollectingProxy(addresses.getPublicUrls().getFirst());
    resources.addResource(proxy);
    String oneReplica = "--json --timeout 10 --replica %1$s,%1$s/".formatted(proxy.getUrl());

    for (String command : List.of(postponement + "./early.unknown", reissue + "./first.unknown")) {
      JsonNode result = runCommand(command.replace(board, oneReplica)).assertSuccess().parseJson();
      assertThat(result.has("superseded")).isFalse();
      assertThat(result.path("state").asText()).isEqualTo("unknown");
    }

    runCommand(REPRINT + "./outdated --postponement ./early.unknown")
        .assertFailure(1, "postponement.superseded");
    String letter = "reissue letter ./first.unknown --output ./first.html" + LETTER;
    runCommand(letter).assertFailure(1, "postponement.missing");
    assertThat(runCommand(letter.replace(".html", ".csv --format csv")).assertSuccess().errors())
        .contains("the close was postponed");
    assertThat(runCommand(letter + " --postponement ./late.receipt").assertSuccess().errors())
        .contains("could not tell whether a later change");
  }

  private String readLetter(String name) throws IOException {
    return Files.readString(Directories.listFiles(fixture.resolvePath(name)).getFirst());
  }

  private void startReplicas(Path directory) throws Exception {
    fixture = ReleaseFixture.extractRelease("0.1.0", directory);
    LoopbackPorts ports = LoopbackPorts.reserveBlock();
    resources.addResource(ports);
    addresses = ports.allocateAddresses(4, 2);
    addresses.write(fixture.resolvePath("addresses.json"));
    Clock clock =
        Clock.offset(
            Clock.systemUTC(),
            Duration.between(Instant.now(), Instant.parse("2028-01-01T00:00:00Z")));
    for (int index = 0; index < 4; index++) {
      resources.addResource(fixture.startReplica(index, "voting-data", addresses, clock));
    }
    waitForStatus(
        status ->
            status.phase().equals("voting") && status.replica().availability().equals("ready"));
  }

  private void waitForStatus(Predicate<ElectionStatus> condition) throws Exception {
    for (URI url : addresses.getPublicUrls()) {
      try (HttpEndpoint endpoint = HttpEndpoint.open(vertx, url)) {
        Polling.waitUntil(
            () -> condition.test(StatusClient.fetchStatus(endpoint, Duration.ofMinutes(1)).join()));
      }
    }
  }

  /** Returns the command that submits the postponement again, without its receipt file. */
  private String logPostponement(String name, String time) throws Exception {
    runCommand(
            "postpone propose --addresses ./addresses.json --closing-time %s --output ./%s"
                .formatted(time, name))
        .assertSuccess();
    for (int index = 0; index < 3; index++) {
      runCommand(
              "postpone sign ./%1$s --yes --manifest ./public/manifest.json --key ./replica-%2$s/secret.key --signature ./%1$s-%2$s"
                  .formatted(name, index))
          .assertSuccess();
    }
    String command =
        submitProposal(
            "postpone submit ./%1$s --signature ./%1$s-0 ./%1$s-1 ./%1$s-2".formatted(name), name);
    waitForStatus(
        status -> status.closeTimeMs() == OffsetDateTime.parse(time).toInstant().toEpochMilli());
    return command;
  }

  private String logReissue(String name) throws IOException {
    runCommand("reissue propose --addresses ./addresses.json --voter 9 --output ./" + name)
        .assertSuccess();
    for (int index = 0; index < 2; index++) {
      runCommand(
              "reissue sign ./%1$s --yes --signature ./%1$s-%2$s".formatted(name, index)
                  + REGISTRAR.replace("registrar-0", "registrar-" + index))
          .assertSuccess();
    }
    return submitProposal(
        "reissue submit ./%1$s --signature ./%1$s-0 ./%1$s-1".formatted(name), name);
  }

  private String submitProposal(String submission, String name) throws IOException {
    String command = submission + " --addresses ./addresses.json --receipt ";
    assertThat(runCommand(command + "./" + name + ".receipt").assertSuccess().output())
        .contains("in effect");
    return command;
  }

  private CommandResult runCommand(String command) throws IOException {
    return fixture.runCommand(command + " --election-id " + fixture.readManifest().getElectionId());
  }
}
