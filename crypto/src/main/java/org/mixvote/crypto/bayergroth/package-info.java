/**
 * The Bayer-Groth shuffle proof. Symbols and section numbers are those of
 * docs/specification/shuffle.md.
 *
 * <ul>
 *   <li>Section 2: {@code ProofDimensions}. Section 3: {@code CommitmentKey}.
 *   <li>Section 4: {@code CascadeParameters}, {@code StepStatement} and {@code Transcript}.
 *   <li>Section 5: {@code ProofFields}.
 *   <li>Section 6: {@code CommitmentEquations}, {@code ListEquation} and {@code PlainVerifier}.
 *       Merged verification: {@code WeightLink} and {@code VerificationRun}.
 *   <li>Section 7: {@code ArgumentProver} (steps 1 to 3), {@code ProductProver} (3 to 5) and {@code
 *       MultiExponentiationProver} (6 and 7). Secrets: {@code Witness} and {@code Masks}.
 * </ul>
 *
 * <p>Callers compute blob ids, and pass only data that they have checked against its id. An {@link
 * java.io.UncheckedIOException} of a source passes through every method, and is never a verdict.
 */
package org.mixvote.crypto.bayergroth;
