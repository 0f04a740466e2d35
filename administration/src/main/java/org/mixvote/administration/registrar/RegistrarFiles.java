package org.mixvote.administration.registrar;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.mixvote.administration.draft.DraftFile;
import org.mixvote.administration.input.Contributions;
import org.mixvote.administration.voters.Assignment;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.Hash;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.math.Point;
import org.mixvote.tlog.key.Signature;

/**
 * A kind of public file that each registrar contributes: a versioned label, the draft file's hash,
 * the registrar's index and signature, and the content. So the files can be given in any order.
 */
record RegistrarFiles(String kind, int maximumByteCountPerVoter) {
  static final RegistrarFiles ROLL_PARTS =
      new RegistrarFiles("roll-part", Point.BYTE_COUNT + Assignment.TAG_BYTE_COUNT);
  static final RegistrarFiles SIGNATURES = new RegistrarFiles("signature", 0);

  private static final int MAXIMUM_OVERHEAD_BYTE_COUNT = 4096;

  void writeFile(Path file, DraftFile draft, KeyFile key, Consumer<ByteWriter> encoder)
      throws IOException {
    ByteWriter contentWriter = new ByteWriter();
    encoder.accept(contentWriter);
    byte[] content = contentWriter.toBytes();
    ByteWriter header =
        startFile()
            .writeHash(draft.computeHash())
            .writeUint16(draft.election().requireRegistrarIndex(key));
    key.getSigningKey().sign(buildSignedMessage(draft, content)).encode(header);
    DurableFiles.createFile(
        file,
        output -> {
          output.write(header.toBytes());
          output.write(content);
        });
  }

  /** Reads exactly one file of each registrar, and returns the contents in index order. */
  <T> List<T> readFiles(List<Path> files, DraftFile draft, Function<ByteReader, T> decoder)
      throws IOException {
    int maximumByteCount =
        draft.election().rollSize() * maximumByteCountPerVoter + MAXIMUM_OVERHEAD_BYTE_COUNT;
    Contributions<T> contributions =
        new Contributions<>(kind, draft.election().participants().registrars());
    for (Path file : files) {
      contributions.readFile(
          file,
          maximumByteCount,
          bytes -> {
            ByteReader reader = new ByteReader(bytes);
            int index =
                contributions.readHeader(
                    reader, startFile().toBytes(), draft.computeHash(), "draft");
            Signature signature = Signature.decode(reader);
            byte[] content = reader.readBytes(reader.getRemainingByteCount());
            contributions
                .getSigner(index)
                .signingKey()
                .verify("registrar_file.signature", buildSignedMessage(draft, content), signature);
            return Map.entry(index, ByteReader.decodeFully(content, decoder));
          });
    }
    return contributions.requireAll();
  }

  private byte[] buildSignedMessage(DraftFile draft, byte[] content) {
    return startFile().writeHash(draft.computeHash()).writeHash(Hash.compute(content)).toBytes();
  }

  private ByteWriter startFile() {
    return ByteWriter.withLabel("mixvote/v1/registrar-file/" + kind);
  }
}
