package org.mixvote.client.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.mixvote.client.board.BoardSource;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.records.RecordCodec;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.crypto.shuffle.CommitmentProof;
import org.mixvote.crypto.shuffle.KeepList;
import org.mixvote.crypto.shuffle.ProvenCommitment;
import org.mixvote.crypto.shuffle.ShuffleProof;
import org.mixvote.crypto.shuffle.ShuffleTranscript;
import org.mixvote.crypto.verificatum.ByteTreeWriter;
import org.mixvote.crypto.verificatum.IndependentGenerators;
import org.mixvote.crypto.verificatum.OracleInput;
import org.mixvote.crypto.verificatum.ProtocolParameters;
import org.mixvote.crypto.verificatum.PseudoRandomGenerator;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.ceremony.Ceremony;
import org.mixvote.election.state.count.PlaintextClaim;
import org.mixvote.election.verification.AuthorContexts;
import org.mixvote.election.verification.CascadeVerifier;
import org.mixvote.election.verification.TranscriptVerifier;
import org.mixvote.math.MultiScalarMultiplication;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
import org.mixvote.math.Scalar;
import org.mixvote.math.ScalarArray;
import org.mixvote.tlog.merkle.MerkleHash;

/** Derives the intermediate values of a finished election, as the specification names them. */
final class VectorValues {
  private static final int PREFIX_LENGTH = 3;

  private final ElectionSnapshot snapshot;
  private final TranscriptVerifier verifier;
  private final Hash rho;
  private final PointArray h;
  private final Map<String, String> values = new LinkedHashMap<>();

  private VectorValues(ElectionSnapshot snapshot, BoardSource source) {
    this.snapshot = snapshot;
    verifier = new TranscriptVerifier(snapshot.manifest(), source);
    rho = ProtocolParameters.fromElectionId(snapshot.manifest().getElectionId()).computeRho();
    h = IndependentGenerators.deriveGenerators(rho, snapshot.manifest().getRollSize());
  }

  /** Returns hexadecimal values by name; a list is the concatenation of its elements. */
  static Map<String, String> deriveValues(ElectionSnapshot snapshot, BoardSource source)
      throws IOException {
    VectorValues vectors = new VectorValues(snapshot, source);
    List<byte[]> entries = new ArrayList<>();
    source.openLog(snapshot.manifest().getLogIdentity()).scanEntries(0, entries::addAll);
    vectors.addEntries(entries);
    vectors.addCeremonies();
    if (snapshot.manifest().getShuffleScheme().hasCommitments()) {
      vectors.addPrimitives();
      TrusteeId author =
          snapshot.cascade().orElseThrow().getAcceptedShuffles().getFirst().getAuthor();
      ShuffleTranscript transcript =
          new CascadeVerifier(snapshot.manifest(), source).openShuffle(snapshot, author);
      vectors.addCommitment(author, transcript.commitment());
      vectors.addShuffle(author, transcript);
    }
    vectors.addDecryption();
    return vectors.values;
  }

  private void addEntries(List<byte[]> entries) {
    Set<Byte> types = new HashSet<>();
    for (int index = 0; index < entries.size(); index++) {
      byte[] entry = entries.get(index);
      if (types.add(entry[0])) {
        addValue("entry %s, of type 0x%02x".formatted(index, entry[0]), entry);
        addValue("entry %s: hash".formatted(index), MerkleHash.hashLeaf(entry).toBytes());
      }
    }
  }

  private void addCeremonies() {
    for (Role role : List.of(Role.MIXER, Role.REPLICA)) {
      Ceremony ceremony = snapshot.getCeremony(role);
      addValue(
          role + " committee: dealer set hash",
          ceremony.createConfirmation().dealerSetHash().toBytes());
      addValue(
          role + " committee: public key",
          ceremony.getKey().orElseThrow().getPublicKey().toBytes());
      addValue(
          role + " 0: verification key",
          ceremony.getKey().orElseThrow().getVerificationKey(0).toBytes());
    }
    addValue("election key", snapshot.getElectionKey().orElseThrow().toBytes());
    addValue("input list hash", snapshot.cascade().orElseThrow().getInput().getHash().toBytes());
  }

  private void addPrimitives() {
    addValue("tree of the scalar 1", encodeTree(writer -> writer.writeScalar(Scalar.ONE)));
    addValue("tree of G", encodeTree(writer -> writer.writePoint(Point.GENERATOR)));
    addValue("tree of O", encodeTree(writer -> writer.writePoint(Point.IDENTITY)));
    addValue("rho", rho.toBytes());
    addValue("RO(\"generators\")", hashTree(writer -> writer.writeText("generators")).toBytes());
    addValue("h", RecordCodec.compressPoints(h));
    addValue(
        "the first 3 of exponents(rho)",
        RecordCodec.encodeScalars(drawExponents(rho, PREFIX_LENGTH)).readRecords(0, PREFIX_LENGTH));
  }

  /** Follows the specification's formulas; the asserted equation ties them to the prover's. */
  private void addCommitment(TrusteeId author, ProvenCommitment commitment) {
    CommitmentProof proof = commitment.proof();
    PointArray u = RecordCodec.decodePoints(commitment.commitment());
    PointArray b = decodeColumn(commitment.proofRecords(), 0);
    PointArray bPrime = decodeColumn(commitment.proofRecords(), Point.BYTE_COUNT);
    Hash seed =
        hashTree(
            writer ->
                writer
                    .writeNodeHeader(3)
                    .writePoint(Point.GENERATOR)
                    .writePoints(h)
                    .writePoints(u));
    Scalar v =
        computeChallenge(
            seed,
            writer ->
                writer
                    .writeNodeHeader(5)
                    .writePoints(b)
                    .writePoint(proof.aPrime())
                    .writePoints(bPrime)
                    .writePoint(proof.cPrime())
                    .writePoint(proof.dPrime()));
    Point c = u.sum().subtract(h.sum());
    assertThat(c.multiply(v).add(proof.cPrime())).isEqualTo(Point.multiplyGenerator(proof.kC()));
    addValue(
        author + ": author", AuthorContexts.computeContext(snapshot.manifest(), author).toBytes());
    addValue(author + " commitment: seed", seed.toBytes());
    addValue(author + " commitment: v", v.toBytes());
    addValue(author + " commitment: C", c.toBytes());
  }

  private void addShuffle(TrusteeId author, ShuffleTranscript transcript) {
    int size = transcript.input().size();
    ShuffleProof proof = transcript.shuffle().proof();
    PointArray u =
        KeepList.decode(transcript.keepList(), h.size(), size)
            .shrinkCommitment(RecordCodec.decodePoints(transcript.commitment().commitment()));
    CiphertextList output = CiphertextList.decode(transcript.shuffle().output());
    Hash seed =
        hashTree(
            writer ->
                writer
                    .writeNodeHeader(6)
                    .writePoint(Point.GENERATOR)
                    .writePoints(h.slice(0, size))
                    .writePoints(u)
                    .writePublicKey(transcript.publicKey())
                    .writeCiphertexts(transcript.input())
                    .writeCiphertexts(output));
    Scalar v =
        computeChallenge(
            seed,
            writer ->
                writer
                    .writeNodeHeader(2)
                    .writePoint(proof.aPrime())
                    .writeCiphertext(proof.bPrime()));
    Point a = MultiScalarMultiplication.compute(u, drawExponents(seed, size));
    Point replySum =
        MultiScalarMultiplication.compute(
            h.slice(0, size), RecordCodec.decodeScalars(transcript.shuffle().reply()));
    assertThat(a.multiply(v).add(proof.aPrime()))
        .isEqualTo(Point.multiplyGenerator(proof.kA()).add(replySum));
    addValue(author + " shuffle: seed", seed.toBytes());
    addValue(author + " shuffle: v", v.toBytes());
    addValue(author + " shuffle: A", a.toBytes());
  }

  private void addDecryption() {
    PlaintextClaim claim = snapshot.count().claims().getFirst();
    Hash seed =
        ByteWriter.withLabel("mixvote/v1/aggregate-weights")
            .writeHash(claim.entry().entryHash())
            .toHash();
    PointArray firstPoints =
        verifier.verifySealedList(snapshot).readRange(snapshot.getShards().getFirst()).first();
    addValue("sealed list hash", snapshot.getSealedListHash().orElseThrow().toBytes());
    addValue("shard 0 plaintexts: seed", seed.toBytes());
    addValue(
        "shard 0 plaintexts: F",
        MultiScalarMultiplication.compute(firstPoints, drawExponents(seed, firstPoints.size()))
            .toBytes());
  }

  private Hash hashTree(Consumer<ByteTreeWriter> tree) {
    return OracleInput.of(rho).append(tree).computeOutput();
  }

  private Scalar computeChallenge(Hash seed, Consumer<ByteTreeWriter> commitment) {
    return Scalar.reduce(
        hashTree(writer -> commitment.accept(writer.writeNodeHeader(2).writeLeaf(seed.toBytes())))
            .toBytes());
  }

  private void addValue(String name, byte[] bytes) {
    values.put(name, HexFormat.of().formatHex(bytes));
  }

  private static ScalarArray drawExponents(Hash seed, int count) {
    return new PseudoRandomGenerator(seed)
        .drawScalars(0, count, ProtocolParameters.ELECTION_EXPONENT_BIT_COUNT);
  }

  private static PointArray decodeColumn(RecordSource records, int offset) {
    PointArray points = PointArray.allocate(records.getRecordCount());
    points.decode(records.readRecords(0, points.size()), offset, records.getRecordSize());
    return points;
  }

  private static byte[] encodeTree(Consumer<ByteTreeWriter> tree) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    tree.accept(new ByteTreeWriter(bytes));
    return bytes.toByteArray();
  }
}
