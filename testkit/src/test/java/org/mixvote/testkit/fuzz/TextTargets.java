package org.mixvote.testkit.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mixvote.testkit.fuzz.FuzzTarget.ofCanonicalFormat;
import static org.mixvote.testkit.fuzz.Samples.HASH;
import static org.mixvote.testkit.fuzz.Samples.invokeMethod;
import static org.mixvote.testkit.fuzz.Samples.listSamples;

import io.vertx.core.MultiMap;
import io.vertx.core.buffer.Buffer;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.mixvote.administration.draft.ElectionTimes;
import org.mixvote.client.receipt.Evidence;
import org.mixvote.client.statement.AnswerBody;
import org.mixvote.client.statement.SignedStatement;
import org.mixvote.client.status.ElectionStatus;
import org.mixvote.client.voting.TrackingCode;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.credential.VoterCode;
import org.mixvote.election.json.Json;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.Address;
import org.mixvote.election.participant.Role;
import org.mixvote.node.directory.NodeFile;
import org.mixvote.tlog.LogIdentity;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.checkpoint.Receipt;
import org.mixvote.tlog.tile.Tile;
import org.mixvote.transport.http.HttpStatusException;
import org.mixvote.transport.http.Response;

/** The targets for parsers of text and JSON. */
final class TextTargets {
  private static final Manifest MANIFEST = Samples.ELECTION.getManifest();
  private static final LogIdentity IDENTITY = MANIFEST.getLogIdentity();

  private TextTargets() {}

  static List<FuzzTarget> listProtocolTargets() {
    Receipt receipt = listSamples(Receipt.class).getFirst();
    List<SignedStatement> statements = listSamples(SignedStatement.class);
    byte[] evidence =
        Json.encode(
            Map.of(
                "format_version",
                1,
                "election_id",
                HASH,
                "receipt",
                new String(receipt.toText(IDENTITY), UTF_8),
                "statements",
                List.of(statements.getFirst().toBase64())));
    return List.of(
        ofCanonicalFormat("manifest", List.of(MANIFEST), Manifest::decode, Manifest::toBytes),
        createNoteTarget(
            "note",
            receipt.getCheckpoint(),
            input -> CertifiedCheckpoint.parseNote(IDENTITY, input),
            value -> value.toNote(IDENTITY)),
        createNoteTarget(
            "receipt",
            receipt,
            input -> Receipt.parseText(IDENTITY, input),
            value -> value.toText(IDENTITY)),
        ofCanonicalFormat(
            "statement",
            statements,
            input -> SignedStatement.fromBase64(new String(input, UTF_8)),
            value -> value.toBase64().getBytes(UTF_8)),
        createTextTarget("tile-path", "tile/1/x001/234.p/5", Tile::parsePath),
        createTextTarget("hash", HASH.toHex(), Hash::fromHex),
        createTextTarget("address", "[::1]:80", Address::parse),
        createTextTarget("voter-code", Samples.CODE.exposeText(), VoterCode::parse),
        createTextTarget(
            "tracking-code",
            invokeMethod(TrackingCode.class, null, "of", 1L, HASH).toString(),
            TrackingCode::parse),
        new FuzzTarget(
            "status",
            listSamples(ElectionStatus.class).stream().map(ElectionStatus::toJson).toList(),
            ElectionStatus::fromJson),
        new FuzzTarget(
            "evidence",
            List.of(evidence),
            input -> {
              Evidence parsed = Evidence.parse(input);
              return assertThatThrownBy(() -> parsed.verify(MANIFEST))
                  .isInstanceOfAny(MalformedDataException.class, VerificationException.class);
            }),
        new FuzzTarget(
            "answer",
            List.of(AnswerBody.ofReceipt(IDENTITY, receipt, List.of(HASH)).toResponse().getBody()),
            input -> {
              AnswerBody body = AnswerBody.fromResponse(Response.ofJson(input));
              return List.of(body.parseConsistencyProof(), body.parseReceipt(IDENTITY));
            }),
        new FuzzTarget(
            "http-error",
            List.of(new HttpStatusException(409, "code", "text").toResponse().getBody()),
            input ->
                invokeMethod(
                    HttpStatusException.class,
                    null,
                    "fromResponse",
                    409,
                    MultiMap.caseInsensitiveMultiMap(),
                    Buffer.buffer(input))));
  }

  /** Returns the targets for values that officials type. */
  static List<FuzzTarget> listInputTargets() {
    Function<String, ?> timeParser =
        text -> ElectionTimes.parseTime(text, MalformedDataException::new);
    return List.of(
        createTextTarget("time-with-offset", "2030-03-03 07:00 +01:00", timeParser),
        createTextTarget("time-with-zone", "2030-03-03 07:00 Europe/Zurich", timeParser));
  }

  /** Returns the targets for the JSON documents that commands store for later runs. */
  static List<FuzzTarget> listDocumentTargets() {
    return List.of(
        createJsonTarget(
            "node.backup.BackupSummary", 1, HASH.toHex(), Role.REPLICA, 0, 1L, 1L, true, 1, 1, 1L),
        createJsonTarget(
            "node.directory.PinnedNode",
            1,
            HASH,
            Role.REPLICA,
            0,
            Map.of(NodeFile.KEY, "key.json")),
        createJsonTarget("audit.AuditState", 1, HASH, "note", 1L, HASH, List.of(HASH)),
        createJsonTarget(
            "administration.registrar.RegistrarDirectory$SignedRollRecord", 1, HASH, HASH));
  }

  /**
   * Creates a target whose accepted inputs must encode to the same bytes again, but without unknown
   * keys' signature lines and with the others sorted.
   */
  private static <T> FuzzTarget createNoteTarget(
      String name, T sample, Function<byte[], T> parser, Function<T, byte[]> encoder) {
    byte[] seed = encoder.apply(sample);
    byte[] cosignedSeed = (new String(seed, UTF_8) + "— witness AAAAAAA=\n").getBytes(UTF_8);
    return new FuzzTarget(
        name,
        List.of(seed, cosignedSeed),
        input -> assertThat(encoder.apply(parser.apply(input))).isEqualTo(canonicalizeNote(input)));
  }

  private static byte[] canonicalizeNote(byte[] input) throws CharacterCodingException {
    String text = UTF_8.newDecoder().decode(ByteBuffer.wrap(input)).toString();
    int signatureOffset = text.lastIndexOf("\n\n") + 2;
    StringBuilder expected = new StringBuilder(text.substring(0, signatureOffset));
    for (int index = 0; index < IDENTITY.getReplicaCount(); index++) {
      String keyName = "mixvote/replica/" + index;
      Hash keyHash =
          Hash.compute((keyName + "\n\1").getBytes(UTF_8), IDENTITY.getReplicaKey(index).toBytes());
      Matcher line = Pattern.compile("(?md)^— " + keyName + " (.+)\n").matcher(text);
      while (line.find()) {
        if (Arrays.equals(
            Base64.getDecoder().decode(line.group(1)), 0, 4, keyHash.toBytes(), 0, 4)) {
          expected.append(line.group());
        }
      }
    }
    return expected.toString().getBytes(UTF_8);
  }

  private static FuzzTarget createJsonTarget(String className, Object... components) {
    Class<?> type = Samples.loadClass(className);
    return new FuzzTarget(
        className,
        List.of(Json.encode(Samples.tryConstructing(type, components).orElseThrow())),
        input -> Json.decode(input, type));
  }

  private static FuzzTarget createTextTarget(String name, String seed, Function<String, ?> parser) {
    return new FuzzTarget(
        name, List.of(seed.getBytes(UTF_8)), input -> parser.apply(new String(input, UTF_8)));
  }
}
