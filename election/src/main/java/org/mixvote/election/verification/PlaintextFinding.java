package org.mixvote.election.verification;

import java.util.Optional;
import org.mixvote.common.VerificationException;
import org.mixvote.election.result.Tally;

/** The defect of a shard's logged plaintexts, or else their tally. */
public record PlaintextFinding(Optional<VerificationException> defect, Optional<Tally> tally) {}
