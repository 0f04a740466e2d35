package org.mixvote.rehearsal.setup;

import java.util.List;
import org.mixvote.administration.registrar.Registrar;
import org.mixvote.crypto.credential.CredentialKey;
import org.mixvote.crypto.credential.VoterCode;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.math.Point;

/** Every voter's codes and key, derived by all {@code registrars}, which are in index order. */
public record VoterCredentials(Manifest manifest, List<Registrar> registrars) {
  /** Returns the codes that the voter at {@code rollIndex} received, one from each registrar. */
  public List<VoterCode> deriveCodes(int rollIndex) {
    return registrars.stream().map(registrar -> registrar.deriveCode(rollIndex)).toList();
  }

  /** Returns the key of the voter at {@code rollIndex} after {@code reissueCount} reissues. */
  public CredentialKey deriveKey(int rollIndex, int reissueCount) {
    if (reissueCount == 0) {
      return CredentialKey.derive(manifest.getNonce(), rollIndex, deriveCodes(rollIndex));
    }
    Point replacedKey = Point.decode(deriveKey(rollIndex, reissueCount - 1).getPublicKeyBytes());
    return CredentialKey.derive(
        manifest.getNonce(),
        rollIndex,
        registrars.stream()
            .map(registrar -> registrar.deriveReissuedCode(rollIndex, replacedKey))
            .toList());
  }
}
