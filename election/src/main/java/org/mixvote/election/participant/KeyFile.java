package org.mixvote.election.participant;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.util.HexFormat;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.crypto.secret.SecretSeed;
import org.mixvote.election.json.DocumentFiles;
import org.mixvote.election.json.Json;
import org.mixvote.math.Point;
import org.mixvote.math.Scalar;
import org.mixvote.tlog.key.SigningKey;

/** A participant's only secret: one seed, from which all its keys derive. */
public final class KeyFile {
  private static final int FORMAT_VERSION = 1;

  private record Document(
      int formatVersion,
      Role role,
      String name,
      @Nullable String seed,
      @Nullable EncryptedSeed encryptedSeed) {
    Document {
      if (seed == null
          ? encryptedSeed == null
          : encryptedSeed != null || !seed.matches("\\p{XDigit}{64}")) {
        throw new MalformedDataException("expected either seed or encrypted_seed");
      }
    }

    SecretSeed openSeed(Passphrase.Source passphrases) throws IOException {
      return encryptedSeed == null
          ? SecretSeed.fromBytes(HexFormat.of().parseHex(seed))
          : encryptedSeed.decryptSeed(passphrases.readPassphrase(), encodeHeader(role, name));
    }

    @Override
    public String toString() {
      return "key file of " + name;
    }
  }

  private final SecretSeed seed;
  private final SigningKey signingKey;
  private final Scalar decryptionKey;
  private final Identity identity;

  private KeyFile(Role role, String name, SecretSeed seed) {
    this.seed = seed;
    signingKey = SigningKey.fromSeed(seed.deriveSeed("signing-key").exposeBytes());
    decryptionKey = seed.deriveScalar("share-decryption-key");
    identity =
        new Identity(
            role, name, signingKey.getVerifyingKey(), Point.multiplyGenerator(decryptionKey));
  }

  public static KeyFile generate(Role role, String name) {
    return of(role, name, SecretSeed.generate());
  }

  public static KeyFile of(Role role, String name, SecretSeed seed) {
    return new KeyFile(role, name, seed);
  }

  /** Reads an unencrypted key file. */
  public static KeyFile read(Path file) throws IOException {
    return read(
        file,
        () -> {
          throw new MalformedDataException("is encrypted, expected an unencrypted key file");
        });
  }

  /** Reads a key file, and calls {@code passphrases} only if it is encrypted. */
  public static KeyFile read(Path file, Passphrase.Source passphrases) throws IOException {
    Document document =
        DocumentFiles.readDocument(file, "a key file from 'keygen'", KeyFile::decodeDocument);
    try {
      return of(document.role(), document.name(), document.openSeed(passphrases));
    } catch (MalformedDataException exception) {
      throw new MalformedDataException(file + ": " + exception.getMessage(), exception);
    }
  }

  /** Creates {@code file} with owner-only permissions. An existing file is never replaced. */
  public void write(Path file) throws IOException {
    write(file, Optional.empty());
  }

  /** Like {@link #write(Path)}, with the seed encrypted if {@code passphrase} is present. */
  public void write(Path file, Optional<Passphrase> passphrase) throws IOException {
    DurableFiles.createSecretFile(file, encode(passphrase));
  }

  /**
   * Atomically replaces {@code file}, from which this key was read, to change its passphrase. After
   * a failure it has the old passphrase, unless the message says otherwise.
   */
  public void rewrite(Path file, Optional<Passphrase> passphrase) throws IOException {
    // An administrator's change must not lock the service's user out.
    UserPrincipal owner = Files.getOwner(file);
    SecretFileUpdate.replaceOrRollBack(
        file.toRealPath(),
        encode(passphrase),
        (target, content) -> DurableFiles.replaceSecretFile(target, content, owner));
  }

  public Role getRole() {
    return identity.role();
  }

  /** Throws {@link MalformedDataException} if this is the key file of another role. */
  public void requireRole(Role expected) {
    if (getRole() != expected) {
      throw new MalformedDataException(
          "the key file of '%s' has role %s, expected %s"
              .formatted(getName(), getRole(), expected));
    }
  }

  public String getName() {
    return identity.name();
  }

  public SecretSeed getSeed() {
    return seed;
  }

  /** Returns the seed of a trustee's deal and shuffles in the log that has this first entry. */
  public SecretSeed deriveTrusteeSeed(Hash electionId, Hash firstEntryHash) {
    return getSeed().deriveSeed("trustee", electionId.toBytes(), firstEntryHash.toBytes());
  }

  public SigningKey getSigningKey() {
    return signingKey;
  }

  /** Returns the secret of {@link Identity#encryptionKey()}. */
  public Scalar getDecryptionKey() {
    return decryptionKey;
  }

  public Identity getIdentity() {
    return identity;
  }

  /** Binds the clear fields of an encrypted file to its ciphertext. */
  private static byte[] encodeHeader(Role role, String name) {
    return ByteWriter.withLabel("mixvote/v1/key-file")
        .writeString(role.toString())
        .writeString(name)
        .toBytes();
  }

  private DurableFiles.Content encode(Optional<Passphrase> passphrase) {
    Document document =
        new Document(
            FORMAT_VERSION,
            getRole(),
            getName(),
            passphrase.isPresent() ? null : HexFormat.of().formatHex(seed.exposeBytes()),
            passphrase
                .map(
                    secret ->
                        EncryptedSeed.encryptSeed(seed, secret, encodeHeader(getRole(), getName())))
                .orElse(null));
    return output -> output.write(Json.encodePretty(document));
  }

  private static Document decodeDocument(byte[] bytes) {
    Document document;
    try {
      document = Json.decode(bytes, Document.class);
    } catch (MalformedDataException exception) {
      // The parser's message can quote the seed, so neither it nor the cause is passed on.
      throw new MalformedDataException(
          "not a key file: expected JSON with format_version, role, name, and a 64-digit seed or an encrypted_seed");
    }
    Json.requireFormatVersion(document.formatVersion(), FORMAT_VERSION);
    return document;
  }
}
