package org.mixvote.administration.registrar;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.List;
import java.util.Map;
import org.mixvote.administration.draft.DraftFile;
import org.mixvote.administration.input.Contributions;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.tlog.key.Signature;

/**
 * A kind of public file that each registrar contributes: a versioned label, the draft file's hash,
 * the registrar's index and signature, and the content. So the files can be given in any order.
 */
record RegistrarFiles(String kind) {
  static final RegistrarFiles ROLL_PARTS = new RegistrarFiles("roll-part");
  static final RegistrarFiles SIGNATURES = new RegistrarFiles("signature");

  /** Reads content whose signature is verified afterwards. */
  @FunctionalInterface
  interface ContentReader<T> {
    /** Consumes {@code content}, which starts at {@code offset} in {@code file}. */
    T readContent(Path file, long offset, InputStream content) throws IOException;
  }

  /** Produces {@code content} twice: for the signature, and for the file. */
  void writeFile(Path file, DraftFile draft, KeyFile key, DurableFiles.Content content)
      throws IOException {
    MessageDigest digest = Hash.createDigest();
    content.writeTo(new DigestOutputStream(OutputStream.nullOutputStream(), digest));
    ByteWriter header =
        startFile()
            .writeHash(draft.computeHash())
            .writeUint16(draft.election().requireRegistrarIndex(key));
    key.getSigningKey().sign(buildSignedMessage(draft, digest)).encode(header);
    DurableFiles.createFile(
        file,
        output -> {
          output.write(header.toBytes());
          content.writeTo(output);
        });
  }

  /** Reads exactly one file of each registrar, and returns the contents in index order. */
  <T> List<T> readFiles(
      List<Path> files, DraftFile draft, long contentByteCount, ContentReader<T> contentReader)
      throws IOException {
    Contributions<T> contributions =
        new Contributions<>(kind, draft.election().participants().registrars());
    byte[] label = startFile().toBytes();
    int headerByteCount = label.length + Hash.BYTE_COUNT + Short.BYTES + Signature.BYTE_COUNT;
    for (Path file : files) {
      contributions.streamFile(
          file,
          input -> {
            ByteReader header = new ByteReader(input.readNBytes(headerByteCount));
            int index = contributions.readHeader(header, label, draft.computeHash(), "draft");
            Signature signature = Signature.decode(header);
            if (Files.size(file) != headerByteCount + contentByteCount) {
              throw new MalformedDataException(
                  "has %s bytes, expected %s; copy it again"
                      .formatted(Files.size(file), headerByteCount + contentByteCount));
            }
            MessageDigest digest = Hash.createDigest();
            T content =
                contentReader.readContent(
                    file, headerByteCount, new DigestInputStream(input, digest));
            contributions
                .getSigner(index)
                .signingKey()
                .verify("registrar_file.signature", buildSignedMessage(draft, digest), signature);
            return Map.entry(index, content);
          });
    }
    return contributions.requireAll();
  }

  private byte[] buildSignedMessage(DraftFile draft, MessageDigest contentDigest) {
    return startFile().writeHash(draft.computeHash()).writeBytes(contentDigest.digest()).toBytes();
  }

  private ByteWriter startFile() {
    return ByteWriter.withLabel("mixvote/v1/registrar-file/" + kind);
  }
}
