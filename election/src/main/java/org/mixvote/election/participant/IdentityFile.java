package org.mixvote.election.participant;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.json.DocumentFiles;
import org.mixvote.election.json.Json;
import org.mixvote.tlog.key.Signature;

/** What a participant sends to the officials: its identity, and a node's signed addresses. */
public record IdentityFile(
    int formatVersion,
    Identity identity,
    @Nullable NodeAddresses addresses,
    @Nullable Signature addressesSignature) {
  private static final int FORMAT_VERSION = 1;

  public IdentityFile {
    Json.requireFormatVersion(formatVersion, FORMAT_VERSION);
    if (addresses != null && addressesSignature != null) {
      if (addresses.getRole() != identity.role()) {
        throw new MalformedDataException(
            "the addresses are those of a %s, expected %s"
                .formatted(addresses.getRole(), identity.role()));
      }
      identity
          .signingKey()
          .verify("identity.addresses", addresses.buildSignedMessage(), addressesSignature);
    } else if (addresses != null || addressesSignature != null) {
      throw new MalformedDataException("addresses and addresses_signature need each other");
    }
  }

  static IdentityFile of(Identity identity) {
    return new IdentityFile(FORMAT_VERSION, identity, null, null);
  }

  public static IdentityFile create(KeyFile key, Optional<NodeAddresses> addresses) {
    return new IdentityFile(
        FORMAT_VERSION,
        key.getIdentity(),
        addresses.orElse(null),
        addresses.map(entry -> key.getSigningKey().sign(entry.buildSignedMessage())).orElse(null));
  }

  public static IdentityFile read(Path file) throws IOException {
    return DocumentFiles.readJson(file, IdentityFile.class, "an identity file from 'keygen'");
  }

  public void write(Path file) throws IOException {
    DurableFiles.createFile(file, Json.encodePretty(this));
  }
}
