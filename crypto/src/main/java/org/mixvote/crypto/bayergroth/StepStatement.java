package org.mixvote.crypto.bayergroth;

import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;

/** The claim that the list with the blob id {@code outputId} is a shuffle of {@code inputId}. */
public record StepStatement(
    CascadeParameters parameters, Hash author, Hash inputId, Hash outputId) {
  /** Returns the initial {@code state} of the transcript (section 4). */
  Hash computeHash() {
    return ByteWriter.withLabel("mixvote/v1/bg-statement")
        .writeHash(parameters.computeContext(author, inputId))
        .writeHash(outputId)
        .toHash();
  }
}
