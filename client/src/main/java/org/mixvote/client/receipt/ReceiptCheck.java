package org.mixvote.client.receipt;

import java.util.Optional;
import org.mixvote.election.state.ballots.LoggedBallot;

/**
 * The result of checking one receipt.
 *
 * @param currentBallot the credential's current ballot, which after the close is the one that
 *     counts
 * @param evidence present if the status is {@link ReceiptStatus#CONTRADICTED} and the receipt was
 *     kept
 */
public record ReceiptCheck(
    ReceiptStatus status, Optional<LoggedBallot> currentBallot, Optional<Evidence> evidence) {}
