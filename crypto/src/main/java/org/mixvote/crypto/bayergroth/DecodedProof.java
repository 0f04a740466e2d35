package org.mixvote.crypto.bayergroth;

import java.util.List;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.math.Parallelism;

/** A well-formed proof, whose equations are not yet checked. Immutable. */
public final class DecodedProof {
  private final StepStatement statement;
  private final Hash proofId;
  private final List<Opening> openings;
  private final ListEquation listEquation;

  private DecodedProof(StepStatement statement, Hash proofId, ProofFields fields) {
    this.statement = statement;
    this.proofId = proofId;
    openings = CommitmentEquations.listOpenings(statement.parameters(), fields);
    listEquation = ListEquation.derive(statement.parameters(), fields);
  }

  /**
   * Reads {@code records}, the blob with the id {@code proofId}, once and in ascending order.
   *
   * @throws VerificationException for {@link ShuffleCheck#PROOF_ENCODING}
   */
  public static DecodedProof decode(StepStatement statement, Hash proofId, RecordSource records) {
    return Parallelism.callInterruptibly(
        () -> new DecodedProof(statement, proofId, ProofFields.decode(statement, records)));
  }

  public StepStatement getStatement() {
    return statement;
  }

  /**
   * Checks every equation except {@code list.sum}. {@link VerificationRun#append} includes this.
   *
   * @throws VerificationException with the name of the first {@link ShuffleCheck} that fails
   */
  public void verifyCommitments() {
    verifyCommitments(WeightLink.generateSecret());
  }

  void verifyCommitments(WeightLink link) {
    Opening.verifyMerged(
        openings,
        link.deriveOpeningWeights(openings.size()),
        statement.parameters().commitmentKey());
  }

  Hash getProofId() {
    return proofId;
  }

  ListEquation getListEquation() {
    return listEquation;
  }
}
