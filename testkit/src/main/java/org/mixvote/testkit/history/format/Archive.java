package org.mixvote.testkit.history.format;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/** The final board: its manifest, entries and blobs. */
public final class Archive {
  private static final int BUNDLE_SIZE = 256;
  private static final int MAXIMUM_CHUNK_SIZE = 1 << 20;

  public final JsonNode manifest;
  public final Rules rules;
  public final byte[] electionId;
  public final String checkpointNote;
  public final List<Entry> entries = new ArrayList<>();
  private final Path directory;

  public Archive(Path directory) throws IOException {
    this.directory = directory;
    byte[] manifestBytes = Files.readAllBytes(directory.resolve("manifest.json"));
    manifest = new JsonMapper().readTree(manifestBytes);
    rules = Rules.from(manifest);
    electionId = Bytes.computeHash(manifestBytes);
    checkpointNote = Files.readString(directory.resolve("checkpoint"));
    int size = Integer.parseInt(checkpointNote.lines().skip(1).findFirst().orElse(""));
    while (entries.size() < size) {
      int width = Math.min(BUNDLE_SIZE, size - entries.size());
      Fields bundle = new Fields(Files.readAllBytes(getBundleFile(entries.size(), width)));
      for (int count = 0; count < width; count++) {
        entries.add(new Entry(entries.size(), bundle.readBytes(bundle.readInteger(2))));
      }
    }
  }

  public Path getBundleFile(int firstLogIndex, int width) {
    int tileIndex = firstLogIndex / BUNDLE_SIZE;
    String name = String.format(Locale.ROOT, "%03d", tileIndex % 1000);
    for (int prefix = tileIndex / 1000; prefix > 0; prefix /= 1000) {
      name = String.format(Locale.ROOT, "x%03d/%s", prefix % 1000, name);
    }
    return directory.resolve("tile/entries/" + name + (width < BUNDLE_SIZE ? ".p/" + width : ""));
  }

  public int getFaultLimit() {
    return manifest.required("replicas").size() / 3;
  }

  public int getQuorumSize() {
    return 2 * getFaultLimit() + 1;
  }

  public int getRollSize() {
    return manifest.requiredAt("/roll/size").asInt();
  }

  public long getTimeout(String name) {
    return manifest.required("timeouts").required(name).asLong();
  }

  public List<Trustee> listTrustees(String... roles) {
    List<Trustee> trustees = new ArrayList<>();
    for (String role : roles) {
      for (int index = 0; index < manifest.required(role + "s").size(); index++) {
        trustees.add(new Trustee(role, index));
      }
    }
    return trustees;
  }

  public boolean isSignedBy(Trustee signer, byte[] message, byte[] signature) {
    JsonNode key = manifest.path(signer.role() + "s").path(signer.index()).path("signing_key");
    return key.isTextual()
        && signature.length == Ed25519.SIGNATURE_SIZE
        && Ed25519.verify(signature, 0, Bytes.fromHex(key.asText()), 0, message, 0, message.length);
  }

  /** Returns the records of a blob, after checking them against {@code id}. */
  public byte[] readBlob(String id) {
    Path blobDirectory = directory.resolve("blob").resolve(id);
    try {
      Fields descriptor = new Fields(Files.readAllBytes(blobDirectory.resolve("descriptor")));
      int recordSize = descriptor.skipBytes(Bytes.encodeLabel("blob").length).readInteger(4);
      long byteCount = (long) recordSize * descriptor.readInteger(4);
      ByteArrayOutputStream chunks = new ByteArrayOutputStream();
      for (int index = 0; chunks.size() < byteCount; index++) {
        Files.copy(blobDirectory.resolve(Integer.toString(index)), chunks);
      }
      byte[] records = chunks.toByteArray();
      if (recordSize <= 0 || !computeBlobId(recordSize, records).equals(id)) {
        throw new IOException("the records do not match the id");
      }
      return records;
    } catch (IOException | IllegalArgumentException exception) {
      throw new UncheckedIOException(new IOException("blob " + id + ": " + exception, exception));
    }
  }

  public static String computeBlobId(int recordSize, byte[] records) {
    ByteArrayOutputStream descriptor = new ByteArrayOutputStream();
    descriptor.writeBytes(Bytes.encodeLabel("blob"));
    descriptor.writeBytes(Bytes.encodeInteger(recordSize));
    descriptor.writeBytes(Bytes.encodeInteger(records.length / recordSize));
    int chunkSize =
        Math.max(1, Integer.highestOneBit(MAXIMUM_CHUNK_SIZE / recordSize)) * recordSize;
    for (int start = 0; start < records.length; start += chunkSize) {
      int end = Math.min(records.length, start + chunkSize);
      descriptor.writeBytes(Bytes.computeHash(Arrays.copyOfRange(records, start, end)));
    }
    return Bytes.toHex(Bytes.computeHash(descriptor.toByteArray()));
  }
}
