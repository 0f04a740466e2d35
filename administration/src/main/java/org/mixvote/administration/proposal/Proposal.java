package org.mixvote.administration.proposal;

import java.util.List;
import org.mixvote.common.ByteReader;
import org.mixvote.common.Hash;
import org.mixvote.election.entry.ElectionEntry;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.Role;

/**
 * A change to a running election, as a public JSON file for which signatures are collected.
 *
 * @param <S> what one signer contributes
 */
public sealed interface Proposal<S> permits ReissueProposal, QuorumProposal {
  int FORMAT_VERSION = 1;

  Hash electionId();

  Role getSignerRole();

  int countRequiredSigners(Manifest manifest);

  /** States in words everything that a signature covers, and its effect. */
  String formatText(Manifest manifest);

  /** Decodes and verifies the contribution of the signer at {@code signerIndex}. */
  S decodeSignature(ByteReader reader, Manifest manifest, int signerIndex);

  ElectionEntry buildEntry(List<S> signatures);
}
