package org.mixvote.election.manifest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mixvote.election.participant.TrusteeId.ofMixer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.election.participant.Identity;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.Role;
import org.mixvote.election.testing.TestElection;
import org.mixvote.election.testing.TestTimeouts;
import org.mixvote.tlog.blob.MemoryBlob;

class ManifestTest {
  private final TestElection election = new TestElection(4, 2, 2);
  private final Manifest manifest = election.getManifest();

  @Test
  void roundTripsAndHashesToTheElectionId(@TempDir Path directory) throws IOException {
    LocalizedText title = LocalizedText.of(Map.of("en", "<b>\"Bridge\"</b>\n🌉", "de", "Brücke"));
    Manifest original = election.createBuilder().setTitle(title).build();
    Path file = directory.resolve("manifest.json");
    original.write(file);
    Manifest decoded = Manifest.read(file);
    assertThat(decoded.getElectionId())
        .isEqualTo(original.getElectionId())
        .isEqualTo(Hash.compute(Files.readAllBytes(file)));
    assertThat(Files.readString(file))
        .contains(
            "\"title\":{\"de\":\"Brücke\",\"en\":\"<b>\\\"Bridge\\\"</b>\\n🌉\"}",
            "\"opening_time\":\"2030-06-02T06:00:00+02:00\"");
    assertThat(decoded.getTitle().getText("de-CH")).isEqualTo("Brücke");
    assertThat(decoded.getTitle().getText("fr")).startsWith("<b>");
  }

  /** web/test/verifier-manifest.test.ts has the same encoding and cases. */
  @Test
  void presentationHasOneEncodingAndNeedsVersion4() {
    String presentation =
        "\"presentation\":{\"helpline\":{\"it\":\"0800\"},\"translations\":{\"it\":{\"letter.code\":\"A\",\"page.back\":\"B\"}}},";
    String version4 =
        new String(
            election
                .createBuilder()
                .setRuleSettings(TestElection.VERSION_4_RULE_SETTINGS)
                .build()
                .toBytes(),
            UTF_8);
    String version3 =
        new String(
            election
                .createBuilder()
                .setRuleSettings(TestElection.VERSION_3_RULE_SETTINGS)
                .build()
                .toBytes(),
            UTF_8);
    UnaryOperator<String> addPresentation =
        text -> text.replace("\"opening_time\"", presentation + "\"opening_time\"");
    UnaryOperator<String> addExplanation =
        text -> text.replace("\"choices\"", "\"explanation\":{\"it\":\"C\"},\"choices\"");
    String text = addExplanation.apply(addPresentation.apply(version4));

    Manifest decoded = Manifest.decode(text.getBytes(UTF_8));

    assertThat(decoded.getPresentation().translations().get("it")).containsEntry("page.back", "B");
    assertThat(decoded.getQuestions().getFirst().explanation())
        .isEqualTo(LocalizedText.of(Map.of("it", "C")));
    Map.of(
            addPresentation.apply(version3), "needs 4",
            addExplanation.apply(version3), "needs 4",
            text.replace("letter.code", "page.code"), "not canonical",
            text.replace("letter.code", "code"), "text key",
            text.replace("\"B\"", "\" \""), "is blank",
            text.replace(presentation, "\"presentation\":{\"translations\":{}},"), "is empty")
        .forEach(
            (invalidText, expectedCause) ->
                assertThatThrownBy(() -> Manifest.decode(invalidText.getBytes(UTF_8)))
                    .hasMessageContaining(expectedCause));
  }

  @Test
  void defaultsAreThoseOfARealElection() {
    assertThat(manifest.isRehearsal()).isFalse();
    assertThat(manifest.isRevotingAllowed()).isTrue();
    assertThat(manifest.getMinimumBallotCount()).isEqualTo(10);
    assertThat(manifest.getRevoteIntervalMs()).isEqualTo(10_000);
    CascadeRules cascade =
        new CascadeRules(
            13_000,
            19_000,
            0,
            5,
            4,
            30_000,
            604_800_000,
            0,
            false,
            false,
            true,
            4000,
            OptionalLong.of(1_056_000));
    RuleSettings defaults = RuleSettings.createDefault(TestElection.OPENING_TIME);
    long keyDeadlineMs = TestElection.OPENING_TIME.minusDays(2).toInstant().toEpochMilli();
    assertThat(election.createBuilder().setRuleSettings(defaults).build().getRules())
        .isEqualTo(
            new ElectionRules(
                keyDeadlineMs,
                true,
                true,
                40_000,
                900_000,
                cascade,
                new ShuffleScheme.BayerGroth(1),
                true,
                0,
                true,
                true,
                false));
    assertThat(Timeouts.DEFAULT.withMinimumTickGap()).isEqualTo(Timeouts.DEFAULT);
  }

  @Test
  void cascadeDefaultsGrowWithTheElectionAndNeverShrink() {
    assertThat(CascadeSettings.createDefault(50))
        .isEqualTo(new CascadeSettings(13_000, 19_000, 604_800_000, 0));
    assertThat(CascadeSettings.createDefault(4_000_000)).isEqualTo(CascadeSettings.BASE);
    assertThat(CascadeSettings.createDefault(8_000_000))
        .isEqualTo(new CascadeSettings(26_000, 38_000, 604_800_000, 0));
  }

  @Test
  void version1KeepsItsEncodingAndItsRules() {
    Timeouts timeouts = new Timeouts(500, 4000, 5000, 1000, 3000, 600_000, 5000, 8, 30_000);
    byte[] bytes =
        election.createBuilder().setRuleSettings(null).setTimeouts(timeouts).build().toBytes();

    assertThat(new String(bytes, UTF_8))
        .startsWith("{\"format_version\":1,")
        .contains("\"grace_ms\":30000},\"replicas\":");
    CascadeRules cascade =
        new CascadeRules(
            18_000,
            36_000,
            8,
            3,
            1,
            30_000,
            Long.MAX_VALUE,
            0,
            true,
            true,
            false,
            Long.MAX_VALUE,
            OptionalLong.empty());
    assertThat(Manifest.decode(bytes).getRules())
        .isEqualTo(
            new ElectionRules(
                0,
                false,
                false,
                Long.MAX_VALUE,
                0,
                cascade,
                ShuffleScheme.TERELIUS_WIKSTROM,
                false,
                0,
                false,
                false,
                true));
    assertRefused(
        builder -> builder.setTimeouts(timeouts), "maximum_tick_gap_ms is 3000, expected 13000");
  }

  @Test
  void version4NamesItsShuffleProof() {
    byte[] bytes =
        election
            .createBuilder()
            .setRuleSettings(TestElection.VERSION_4_RULE_SETTINGS)
            .build()
            .toBytes();
    String text = new String(bytes, UTF_8);

    assertThat(text)
        .startsWith("{\"format_version\":4,")
        .contains(
            "\"verifiable_shares\":true,\"shuffle\":{\"proof\":\"bayer-groth\",\"round_limit\":1}}");
    assertThat(Manifest.decode(bytes).getShuffleScheme())
        .isEqualTo(new ShuffleScheme.BayerGroth(1));
    Map.of(
            "\"bayer-groth\",\"round_limit\":7", "round_limit is 7",
            "\"bayer-groth\"", "needs a round_limit",
            "\"terelius-wikstrom\",\"round_limit\":1", "has no round_limit",
            "\"neff\"", "the shuffle proof is \"neff\"")
        .forEach(
            (replacement, message) ->
                assertThatThrownBy(
                        () ->
                            Manifest.decode(
                                text.replace("\"bayer-groth\",\"round_limit\":1", replacement)
                                    .getBytes(UTF_8)))
                    .isInstanceOf(MalformedDataException.class)
                    .hasMessageContaining(message));
  }

  @Test
  void derivesThresholdsFromTheCounts() {
    assertThat(Committee.ofMixers(40)).isEqualTo(new Committee(Role.MIXER, 40, 27, 33, 21));
    assertThat(Committee.ofMixers(5)).isEqualTo(new Committee(Role.MIXER, 5, 4, 4, 3));
    assertThat(Committee.ofReplicas(7)).isEqualTo(new Committee(Role.REPLICA, 7, 3, 5, 3));
  }

  @Test
  void refusesAManifestThatDiffersFromThePinnedOne() {
    List<Manifest> substitutes =
        List.of(
            election
                .createBuilder()
                .setQuestions(List.of(Question.of("bridge", List.of("no", "yes"))))
                .build(),
            election
                .createBuilder()
                .setMixers(
                    List.of(
                        manifest.getMixers().getFirst(),
                        KeyFile.generate(Role.MIXER, "mixer 1").getIdentity()))
                .build(),
            new TestElection(4, 2, 3).getManifest());
    assertThat(Manifest.decode(manifest.toBytes(), manifest.getElectionId())).isEqualTo(manifest);
    for (Manifest substitute : substitutes) {
      assertThatThrownBy(() -> Manifest.decode(substitute.toBytes(), manifest.getElectionId()))
          .hasMessageStartingWith("manifest.election_id");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      "rehearsal":false      | "rehearsal": false     | not canonical
      Test referendum        | T\\u0065st referendum  | not canonical
      06:00:00+02:00         | 06:00+02:00            | not canonical
      06:00:00+02:00         | 06:00:00               | $.opening_time
      "format_version":2     | "format_version":5     | format_version is 5
      "format_version":2     | "format_version":4     | the keys are those of version 2
      "format_version":2     | "format_version":3     | the keys are those of version 2
      "commitment_lead_ms":0} | "commitment_lead_ms":0},"verifiable_shares":true | the keys are those of version 3
      "commitment_lead_ms":0} | "commitment_lead_ms":0},"verifiable_shares":false | verifiable_shares is false
      "format_version":2     | "format_version":1     | the keys are those of version 2
      "size":4,"threshold":2 | "size":4,"threshold":1 | unsafe thresholds
      "size":2,"signatures"  | "size":3,"signatures"  | manifest.roll_signature
      "rehearsal":false,     | ''                     | missing value for key rehearsal
      "Test referendum"      | null                   | $.title
      """)
  void refusesEditedManifests(String original, String replacement, String reason) {
    byte[] edited =
        new String(manifest.toBytes(), UTF_8).replace(original, replacement).getBytes(UTF_8);
    assertThatThrownBy(() -> Manifest.decode(edited))
        .isInstanceOfAny(MalformedDataException.class, VerificationException.class)
        .hasMessageContaining(reason);
  }

  @Test
  void refusesInvalidSettingsWithTheReason() {
    Identity mixer = manifest.getMixers().getFirst();
    Identity replica = manifest.getReplicas().getFirst();
    Question question = manifest.getQuestions().getFirst();
    assertRefused(builder -> builder.setReplicas(manifest.getReplicas().subList(0, 3)), "3f + 1");
    assertRefused(builder -> builder.setMixers(List.of()), "mixer count is 0");
    assertRefused(builder -> builder.setMixers(List.of(replica)), "identity of a replica");
    assertRefused(
        builder ->
            builder.setMixers(
                List.of(
                    new Identity(Role.MIXER, "m", replica.signingKey(), mixer.encryptionKey()))),
        "signing_key");
    assertRefused(
        builder ->
            builder.setMixers(
                List.of(
                    new Identity(Role.MIXER, "m", mixer.signingKey(), replica.encryptionKey()))),
        "encryption_key");
    assertRefused(
        builder -> builder.setQuestions(List.of(question, question)), "question id bridge occurs");
    assertRefused(
        builder -> builder.setQuestions(List.of(Question.of("q", List.of("a", "a")))),
        "choice id a occurs");
    assertRefused(
        builder -> builder.setClosingTime(TestElection.OPENING_TIME), "before closing_time");
    assertRefused(
        builder ->
            builder.setRuleSettings(
                TestElection.RULE_SETTINGS.withKeyDeadline(TestElection.CLOSING_TIME)),
        "must not be after opening_time");
    assertRefused(
        builder ->
            builder.setRuleSettings(
                TestElection.RULE_SETTINGS.withEmbargoTime(TestElection.CLOSING_TIME)),
        "embargo_time");
    assertRefused(builder -> builder.setMinimumBallotCount(0), "minimum_ballot_count is 0");
    assertRefused(builder -> builder.setTitle(LocalizedText.ofEnglish("a\u001b[2J")), "U+001B");
    assertRefused(builder -> builder.setTimeouts(TestTimeouts.createWithGrace(0)), "grace_ms is 0");
  }

  @Test
  void requiresEveryRegistrarsSignatureWithThisNonce() {
    assertThatThrownBy(
            election.createBuilder().setRoll(manifest.getRollReference(), List.of())::build)
        .hasMessageContaining("0 signatures");
    assertThatThrownBy(election.createBuilder().setNonce(Hash.generateNonce())::build)
        .hasMessageStartingWith("manifest.roll_signature");
  }

  @Test
  void findsParticipantsByKeyAndRole() {
    KeyFile key = election.getKey(ofMixer(1));
    assertThat(manifest.requireTrustee(key)).isEqualTo(ofMixer(1));
    assertThat(manifest.findTrustee(key.getIdentity().signingKey())).contains(ofMixer(1));
    assertThat(manifest.findTrustee(manifest.getRegistrars().getFirst().signingKey())).isEmpty();
    KeyFile otherRole = KeyFile.of(Role.REPLICA, key.getName(), key.getSeed());
    assertThatThrownBy(() -> manifest.requireIndex(otherRole))
        .hasMessageStartingWith("manifest.participant");
  }

  @Test
  void rollFileRoundTripsAcrossChunksAndRefusesTruncation(@TempDir Path directory)
      throws IOException {
    byte[] keys = new byte[20_000 * 33];
    new Random(1).nextBytes(keys);
    Path file = directory.resolve("roll");
    Roll.of(keys).write(file);
    Roll roll = Roll.read(file);
    assertThat(roll.getReference()).isEqualTo(MemoryBlob.of(33, keys).getReference());
    for (int index : List.of(0, 16_383, 16_384, 19_999)) {
      assertThat(roll.getKeyBytes(index))
          .isEqualTo(Arrays.copyOfRange(keys, 33 * index, 33 * index + 33));
    }
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 100));
    assertThatThrownBy(() -> Roll.read(file)).hasMessageContaining("multiple of 33");
    Files.write(file, keys);
    assertThatThrownBy(() -> Roll.read(file)).hasMessageContaining("not a roll file");
  }

  @Test
  void rollSizeLimitDependsOnTheVersion() {
    Map.of(
            TestElection.VERSION_3_RULE_SETTINGS,
            20_000_000,
            TestElection.VERSION_4_RULE_SETTINGS,
            1 << 26)
        .forEach(
            (settings, limit) -> {
              ManifestBuilder builder = election.createBuilder().setRuleSettings(settings);
              builder.setMinimumBallotCount(limit).validateDraft(limit);
              assertThatThrownBy(() -> builder.validateDraft(limit + 1))
                  .hasMessageContainingAll("roll size", String.valueOf(limit));
              assertThatThrownBy(
                      () -> builder.setMinimumBallotCount(limit + 1).validateDraft(limit))
                  .hasMessageContainingAll("minimum_ballot_count", String.valueOf(limit));
            });
  }

  @Test
  void largestRollIsAddressedByChunk() {
    byte[] sharedChunk = new byte[16_384 * 33];
    byte[] lastChunk = sharedChunk.clone();
    new Random(1).nextBytes(lastChunk);
    Roll roll =
        Roll.generate(
            Roll.MAXIMUM_SIZE, (_, to) -> to == Roll.MAXIMUM_SIZE ? lastChunk : sharedChunk);

    assertThat(roll.getReference().getByteCount()).isEqualTo(33L << 26);
    assertThat(roll.getKeyBytes(Roll.MAXIMUM_SIZE - 1))
        .isEqualTo(Arrays.copyOfRange(lastChunk, lastChunk.length - 33, lastChunk.length));
    assertThatThrownBy(() -> Roll.generate(Roll.MAXIMUM_SIZE + 1, (_, _) -> sharedChunk))
        .hasMessageContaining("67108864");
  }

  private void assertRefused(UnaryOperator<ManifestBuilder> change, String reason) {
    assertThatThrownBy(() -> change.apply(election.createBuilder()).build())
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining(reason);
    assertThatThrownBy(() -> change.apply(election.createBuilder()).validateDraft(100))
        .hasMessageContaining(reason);
  }
}
