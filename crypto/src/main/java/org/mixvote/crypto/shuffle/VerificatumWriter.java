package org.mixvote.crypto.shuffle;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.records.RecordCodec;
import org.mixvote.crypto.verificatum.ByteTreeWriter;
import org.mixvote.crypto.verificatum.OracleInput;
import org.mixvote.crypto.verificatum.ProtocolParameters;
import org.mixvote.math.Point;

/** Converts a shuffle into the one-party proof directory that Verificatum's {@code vmnv} checks. */
public final class VerificatumWriter {
  private VerificatumWriter() {}

  /** Writes {@code protInfo.xml} and {@code nizkp/} into {@code directory}; verifies nothing. */
  public static void writeDirectory(
      Path directory, ProtocolParameters parameters, ShuffleTranscript transcript)
      throws IOException {
    CiphertextList output = CiphertextList.decode(transcript.shuffle().output());
    writeStatement(directory, parameters, transcript.publicKey(), transcript.input(), output);
    Path proofs = directory.resolve("nizkp/proofs");
    int capacity = transcript.commitment().commitment().getRecordCount();
    Files.writeString(proofs.resolve("maxciph"), Integer.toString(capacity));
    KeepList keepList = KeepList.decode(transcript.keepList(), capacity, transcript.input().size());
    writeTree(proofs, "KeepList01", keepList::writeTree);
    writeCommitment(proofs, transcript.commitment(), capacity);
    writeShuffleProof(proofs, transcript.shuffle());
  }

  /** Writes the files of {@link #writeDirectory} that do not depend on the proofs. */
  public static void writeStatement(
      Path directory,
      ProtocolParameters parameters,
      Point publicKey,
      CiphertextList input,
      CiphertextList output)
      throws IOException {
    Path root = directory.resolve("nizkp");
    Path proofs = Files.createDirectories(root.resolve("proofs"));
    Files.writeString(directory.resolve("protInfo.xml"), formatProtocolInfo(parameters));
    Files.writeString(root.resolve("version"), ProtocolParameters.VERSION);
    Files.writeString(root.resolve("type"), "shuffling");
    Files.writeString(root.resolve("auxsid"), parameters.auxiliarySessionId());
    Files.writeString(root.resolve("width"), "1");
    Files.writeString(proofs.resolve("activethreshold"), "1");
    writeTree(root, "FullPublicKey", writer -> writer.writePublicKey(publicKey));
    writeTree(root, "Ciphertexts", writer -> writer.writeCiphertexts(input));
    writeTree(root, "ShuffledCiphertexts", writer -> writer.writeCiphertexts(output));
  }

  private static void writeCommitment(Path proofs, ProvenCommitment commitment, int capacity)
      throws IOException {
    writeTree(
        proofs,
        "PermutationCommitment01",
        writer -> writer.writePoints(RecordCodec.decodePoints(commitment.commitment())));
    CommitmentProof proof = commitment.proof();
    CommitmentProofLists lists = CommitmentProofLists.decode(commitment.proofRecords(), capacity);
    writeTree(proofs, "PoSCCommitment01", lists.createCommitmentTree(proof));
    writeTree(
        proofs,
        "PoSCReply01",
        writer ->
            writer
                .writeNodeHeader(5)
                .writeScalar(proof.kA())
                .writeScalars(lists.kB())
                .writeScalar(proof.kC())
                .writeScalar(proof.kD())
                .writeScalars(lists.kE()));
  }

  private static void writeShuffleProof(Path proofs, ProvenShuffle shuffle) throws IOException {
    ShuffleProof proof = shuffle.proof();
    writeTree(
        proofs,
        "CCPoSCommitment01",
        ShuffleProof.createCommitmentTree(proof.aPrime(), proof.bPrime()));
    writeTree(
        proofs,
        "CCPoSReply01",
        writer ->
            writer
                .writeNodeHeader(3)
                .writeScalar(proof.kA())
                .writeScalar(proof.kB())
                .writeScalars(RecordCodec.decodeScalars(shuffle.reply())));
  }

  private static void writeTree(Path directory, String name, Consumer<ByteTreeWriter> content)
      throws IOException {
    try (OutputStream output =
        new BufferedOutputStream(Files.newOutputStream(directory.resolve(name + ".bt")))) {
      content.accept(new ByteTreeWriter(output));
    }
  }

  /** Every element is required. The verifier connects to neither address and ignores the key. */
  private static String formatProtocolInfo(ProtocolParameters parameters) {
    return """
      <protocol>
        <version>%1$s</version>
        <sid>%2$s</sid>
        <name>mixvote</name>
        <descr></descr>
        <nopart>1</nopart>
        <statdist>%3$s</statdist>
        <bullboard>com.verificatum.protocol.com.BullBoardBasicHTTPW</bullboard>
        <thres>1</thres>
        <pgroup>%4$s</pgroup>
        <keywidth>1</keywidth>
        <vbitlen>128</vbitlen>
        <vbitlenro>%5$s</vbitlenro>
        <ebitlen>128</ebitlen>
        <ebitlenro>%6$s</ebitlenro>
        <prg>%7$s</prg>
        <rohash>%7$s</rohash>
        <corr>noninteractive</corr>
        <width>1</width>
        <maxciph>0</maxciph>
        <party>
          <name>Party1</name>
          <srtbyrole>anyrole</srtbyrole>
          <descr></descr>
          <pkey>unused</pkey>
          <http>http://localhost:8041</http>
          <hint>localhost:4041</hint>
        </party>
      </protocol>
      """
        .formatted(
            ProtocolParameters.VERSION,
            parameters.sessionId(),
            ProtocolParameters.STATISTICAL_BIT_COUNT,
            ProtocolParameters.GROUP,
            OracleInput.OUTPUT_BIT_COUNT,
            parameters.exponentBitCount(),
            ProtocolParameters.HASH_FUNCTION);
  }
}
