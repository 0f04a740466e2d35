package org.mixvote.election.entry;

import org.mixvote.election.manifest.Manifest;

/** A change of one credential that every registrar has signed. */
public sealed interface RollChangeEntry extends ElectionEntry
    permits ReissueEntry, RevocationEntry {
  int rollIndex();

  /** Throws a {@code VerificationException} unless every registrar's contribution is valid. */
  void verifyParts(Manifest manifest);
}
