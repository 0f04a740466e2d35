package org.mixvote.audit;

import org.mixvote.audit.facts.ElectionFacts;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.ElectionState;
import org.mixvote.election.verification.TranscriptReport;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;

/**
 * A finished election as recomputed from its board, up to {@code checkpoint}. The last three
 * components end at the entry that fixed the outcome, so every later checkpoint gives the same
 * ones. {@code state} has released its credentials.
 */
public record AuditedElection(
    Manifest manifest,
    CertifiedCheckpoint checkpoint,
    ElectionState state,
    TranscriptReport transcript,
    ElectionFacts facts,
    ElectionSnapshot outcomeSnapshot,
    TranscriptReport outcomeTranscript) {}
