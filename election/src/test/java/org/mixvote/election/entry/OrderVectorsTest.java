package org.mixvote.election.entry;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.mixvote.common.Hash;
import org.mixvote.election.json.Json;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.Identity;
import org.mixvote.election.testing.TestElection;
import org.mixvote.tlog.key.VerifyingKey;

/** The entries depend on the manifest only through its id and keys, so an old version serves. */
class OrderVectorsTest {
  private record SignedEntry(String signedMessage, String entry) {
    static SignedEntry of(byte[] message, ElectionEntry entry) {
      assertThat(ElectionEntry.fromEntry(entry.toEntry())).isEqualTo(entry);
      return new SignedEntry(
          HexFormat.of().formatHex(message), HexFormat.of().formatHex(entry.toEntry()));
    }
  }

  private record Vectors(
      Hash electionId,
      List<VerifyingKey> registrarKeys,
      List<VerifyingKey> replicaKeys,
      SignedEntry revocation,
      SignedEntry cancellation) {}

  @Test
  void revocationAndCancellationHaveTheCommittedBytes() throws IOException {
    TestElection election = new TestElection(4, 1, 2);
    Manifest manifest = election.getManifest();
    RevocationEntry revocation = election.createRevocation(1, 0, RevocationReason.INELIGIBLE);
    CancellationEntry cancellation = election.signCancellation("Arrêt 7/2030");

    Vectors actual =
        new Vectors(
            manifest.getElectionId(),
            manifest.getRegistrars().stream().map(Identity::signingKey).toList(),
            manifest.getReplicas().stream().map(Identity::signingKey).toList(),
            SignedEntry.of(revocation.buildSignedMessage(manifest), revocation),
            SignedEntry.of(cancellation.buildSignedMessage(manifest), cancellation));

    Path file = Path.of("../docs/specification/vectors-orders.json");
    assertThat(actual).isEqualTo(Json.decode(Files.readAllBytes(file), Vectors.class));
  }
}
