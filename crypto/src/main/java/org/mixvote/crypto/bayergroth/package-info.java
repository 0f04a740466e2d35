/**
 * The Bayer-Groth shuffle proof. Symbols and section numbers are those of
 * docs/specification/shuffle.md.
 *
 * <p>Callers compute blob ids, and pass only data that they have checked against its id. An {@link
 * java.io.UncheckedIOException} of a source passes through every method, and is never a verdict.
 */
package org.mixvote.crypto.bayergroth;
