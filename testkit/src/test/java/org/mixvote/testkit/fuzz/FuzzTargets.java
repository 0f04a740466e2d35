package org.mixvote.testkit.fuzz;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.testkit.fuzz.FuzzTarget.ofCanonicalFormat;
import static org.mixvote.testkit.fuzz.Samples.HASH;
import static org.mixvote.testkit.fuzz.Samples.invokeMethod;
import static org.mixvote.testkit.fuzz.Samples.listSamples;

import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.platform.commons.support.ReflectionSupport;
import org.mixvote.client.statement.SignedStatement;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.records.RecordCodec;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.crypto.shuffle.KeepList;
import org.mixvote.election.entry.ElectionEntry;
import org.mixvote.math.Point;
import org.mixvote.math.Scalar;
import org.mixvote.tlog.entry.RejoinNonce;
import org.mixvote.tlog.entry.Tick;
import org.mixvote.tlog.tile.EntryBundle;
import org.mixvote.tlog.tile.Tile;

/** All targets. Each {@code decode(ByteReader)} is found by a scan of the sources. */
final class FuzzTargets {
  private static final Pattern DECODER = Pattern.compile("static \\w+ decode\\(ByteReader \\w+\\)");
  private static final String SOURCE_DIRECTORY = "src/main/java/org/mixvote";

  private FuzzTargets() {}

  /** Returns all targets in a fixed order. Those that read files write to {@code directory}. */
  static List<FuzzTarget> listTargets(Path directory) throws IOException {
    List<FuzzTarget> targets = new ArrayList<>();
    try (Stream<Path> modules = Files.list(Path.of(".."))) {
      for (Path root :
          modules
              .map(module -> module.resolve(SOURCE_DIRECTORY))
              .filter(Files::isDirectory)
              .toList()) {
        targets.addAll(findReaderTargets(root));
      }
    }
    assertThat(targets).extracting(FuzzTarget::name).contains("math.Point");
    targets.addAll(listBinaryTargets());
    targets.addAll(listBlobTargets());
    targets.addAll(BoardTargets.listTargets());
    targets.addAll(TextTargets.listProtocolTargets());
    targets.addAll(TextTargets.listInputTargets());
    targets.addAll(TextTargets.listDocumentTargets());
    FileTargets fileTargets = new FileTargets(directory);
    targets.addAll(fileTargets.listTargets());
    targets.addAll(fileTargets.listProposalTargets());
    targets.sort(Comparator.comparing(FuzzTarget::name));
    return targets;
  }

  private static List<FuzzTarget> findReaderTargets(Path root) throws IOException {
    List<FuzzTarget> targets = new ArrayList<>();
    try (Stream<Path> files = Files.walk(root)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        if (DECODER.matcher(Files.readString(file)).find()) {
          targets.add(
              createReaderTarget(
                  root.relativize(file).toString().replace(".java", "").replace('/', '.')));
        }
      }
    }
    return targets;
  }

  private static FuzzTarget createReaderTarget(String className) {
    Class<?> type = Samples.loadClass(className);
    Method decoder = ReflectionSupport.findMethod(type, "decode", ByteReader.class).orElseThrow();
    return ofCanonicalFormat(
        className,
        List.<Object>copyOf(listSamples(type)),
        input ->
            ByteReader.decodeFully(
                input,
                reader ->
                    Objects.requireNonNull(ReflectionSupport.invokeMethod(decoder, null, reader))),
        FuzzTargets::encodeValue);
  }

  static byte[] encodeValue(Object value) {
    if (value instanceof ElectionEntry entry) {
      return Arrays.copyOfRange(entry.toEntry(), 2, entry.toEntry().length);
    } else if (value instanceof SignedStatement statement) {
      return Base64.getDecoder().decode(statement.toBase64());
    }
    Optional<Method> encoder = Samples.findMethod(value.getClass(), "encode", 1);
    if (encoder.isEmpty()) {
      return (byte[]) invokeMethod(value.getClass(), value, "toBytes");
    }
    ByteWriter writer = new ByteWriter();
    ReflectionSupport.invokeMethod(encoder.get(), value, writer);
    return writer.toBytes();
  }

  private static List<FuzzTarget> listBinaryTargets() {
    Tile tile = new Tile(0, 0, 2);
    byte[] tick = new Tick(1).toEntry();
    return List.of(
        ofCanonicalFormat(
            "entry",
            listSamples(ElectionEntry.class),
            ElectionEntry::fromEntry,
            ElectionEntry::toEntry),
        ofCanonicalFormat("tick", listSamples(Tick.class), Tick::fromEntry, Tick::toEntry),
        ofCanonicalFormat(
            "rejoin-nonce",
            listSamples(RejoinNonce.class),
            RejoinNonce::fromEntry,
            RejoinNonce::toEntry),
        ofCanonicalFormat(
            "tile", List.of(List.of(HASH, HASH)), tile::decodeHashes, Tile::encodeHashes),
        ofCanonicalFormat(
            "bundle",
            List.of(List.of(tick, tick)),
            tile::decodeBundle,
            EntryBundle::encodeEntries));
  }

  private static List<FuzzTarget> listBlobTargets() {
    byte[] point = Point.GENERATOR.toBytes();
    byte[] scalar = Scalar.ONE.toBytes();
    Class<?> proofLists = Samples.loadClass("crypto.shuffle.CommitmentProofLists");
    return List.of(
        createBlobTarget(
            "points", point, source -> RecordCodec.encodePoints(RecordCodec.decodePoints(source))),
        createBlobTarget(
            "scalars",
            scalar,
            source -> RecordCodec.encodeScalars(RecordCodec.decodeScalars(source))),
        createBlobTarget("ciphertexts", point, source -> CiphertextList.decode(source).toRecords()),
        createBlobTarget(
            "keep-list",
            new byte[] {1},
            source -> invokeMethod(KeepList.class, KeepList.decode(source, 13, 2), "toRecords")),
        createBlobTarget(
            "commitment-proof-records",
            new ByteWriter()
                .writeBytes(point)
                .writeBytes(point)
                .writeBytes(scalar)
                .writeBytes(scalar)
                .toBytes(),
            source ->
                invokeMethod(
                    proofLists, invokeMethod(proofLists, null, "decode", source, 2), "toRecords")));
  }

  private static FuzzTarget createBlobTarget(
      String name, byte[] record, Function<RecordSource, Object> roundTrip) {
    return new FuzzTarget(
        name,
        List.of(new ByteWriter().writeBytes(record).writeBytes(record).toBytes()),
        input -> {
          byte[] records = Arrays.copyOf(input, input.length / record.length * record.length);
          RecordSource encoded =
              (RecordSource) roundTrip.apply(RecordSource.wrap(record.length, records));
          return assertThat(encoded.readRecords(0, encoded.getRecordCount())).isEqualTo(records);
        });
  }
}
