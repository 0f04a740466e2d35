package org.mixvote.tlog.checkpoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.tlog.LogIdentity;
import org.mixvote.tlog.ReplicaSignature;
import org.mixvote.tlog.key.Signature;

/** One signature line of c2sp.org/signed-note, by a replica or by any other key. */
final class SignatureLine {
  private static final String PREFIX = "— ";
  private static final String REPLICA_NAME_PREFIX = "mixvote/replica/";
  private static final Pattern KEY_NAME = Pattern.compile("[^\\x00-\\x1f\\p{IsWhite_Space}+]+");
  private static final Pattern REPLICA_NAME =
      Pattern.compile(REPLICA_NAME_PREFIX + "(0|[1-9][0-9]?)");
  private static final byte[] NEWLINE_AND_ED25519_TYPE = {'\n', 1};

  /** Only the name and the id together identify a key. */
  record Signer(String keyName, int keyId) {
    private static Signer ofReplica(LogIdentity identity, int replicaIndex) {
      String keyName = REPLICA_NAME_PREFIX + replicaIndex;
      Hash hash =
          Hash.compute(
              keyName.getBytes(UTF_8),
              NEWLINE_AND_ED25519_TYPE,
              identity.getReplicaKey(replicaIndex).toBytes());
      return new Signer(keyName, ByteBuffer.wrap(hash.toBytes()).getInt());
    }
  }

  private final Signer signer;
  private final byte[] signature;

  private SignatureLine(Signer signer, byte[] signature) {
    this.signer = signer;
    this.signature = signature;
  }

  static SignatureLine of(LogIdentity identity, ReplicaSignature signature) {
    return new SignatureLine(
        Signer.ofReplica(identity, signature.replicaIndex()), signature.signature().toBytes());
  }

  /** Reads the next line, which is valid UTF-8 and base64 only if it equals {@link #toText}. */
  static SignatureLine parseLine(TextReader reader) {
    String[] fields = reader.readLine(PREFIX).split(" ", 2);
    if (fields.length != 2 || !KEY_NAME.matcher(fields[0]).matches()) {
      throw new MalformedDataException(
          "checkpoint has a signature line without a valid key name and a signature");
    }
    byte[] bytes = reader.parseBase64(fields[1]);
    if (bytes.length <= Integer.BYTES) {
      throw new MalformedDataException(
          "checkpoint has a signature line of %s bytes, expected a key id and a signature"
              .formatted(bytes.length));
    }
    return new SignatureLine(
        new Signer(fields[0], ByteBuffer.wrap(bytes).getInt()),
        Arrays.copyOfRange(bytes, Integer.BYTES, bytes.length));
  }

  Signer getSigner() {
    return signer;
  }

  /** Returns the unverified signature, unless the signer is no replica of {@code identity}. */
  Optional<ReplicaSignature> findReplicaSignature(LogIdentity identity) {
    Matcher matcher = REPLICA_NAME.matcher(signer.keyName());
    if (!matcher.matches()) {
      return Optional.empty();
    }
    int replicaIndex = Integer.parseInt(matcher.group(1));
    if (replicaIndex >= identity.getReplicaCount()
        || !signer.equals(Signer.ofReplica(identity, replicaIndex))) {
      return Optional.empty();
    }
    if (signature.length != Signature.BYTE_COUNT) {
      throw new MalformedDataException(
          "the checkpoint signature of replica %s has %s bytes, expected %s"
              .formatted(replicaIndex, signature.length, Signature.BYTE_COUNT));
    }
    return Optional.of(new ReplicaSignature(replicaIndex, Signature.fromBytes(signature)));
  }

  String toText() {
    ByteBuffer field =
        ByteBuffer.allocate(Integer.BYTES + signature.length).putInt(signer.keyId()).put(signature);
    return PREFIX + signer.keyName() + " " + TextReader.encodeBase64(field.array()) + "\n";
  }
}
