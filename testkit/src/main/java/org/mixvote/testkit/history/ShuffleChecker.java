package org.mixvote.testkit.history;

import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.bouncycastle.math.ec.ECPoint;
import org.mixvote.testkit.history.format.Archive;
import org.mixvote.testkit.history.format.Ciphertexts;
import org.mixvote.testkit.history.format.Entry;
import org.mixvote.testkit.history.format.Fields;
import org.mixvote.testkit.history.format.Trustee;
import org.mixvote.testkit.history.proof.BayerGrothVerifier;
import org.mixvote.testkit.history.proof.TereliusWikstromVerifier;

/** Verifies every decided shuffle, and compares the result with the board's decision. */
final class ShuffleChecker {
  /** A bound on the points, scalars and byte trees that verifying one shuffle keeps alive. */
  private static final long HEAP_BYTES_PER_VOTER = 5000;

  private final Archive archive;
  private final ElectionModel election;

  /** Throws {@link IllegalArgumentException} for an invalid shuffle. */
  private final Consumer<Entry> verifier;

  ShuffleChecker(Archive archive, ElectionModel election) {
    this.archive = archive;
    this.election = election;
    if (archive.rules.hasCommitments()) {
      var proofs = new TereliusWikstromVerifier(archive.electionId, archive.getRollSize());
      verifier = shuffle -> verifyTereliusWikstrom(proofs, shuffle);
    } else {
      var proofs =
          new BayerGrothVerifier(
              archive.electionId,
              election.computeElectionKey(),
              election.currentBallots.size(),
              archive.rules.bayerGrothRoundLimit().orElseThrow());
      verifier = shuffle -> verifyBayerGroth(proofs, shuffle);
    }
  }

  void checkShuffles(Violations violations) {
    try (ExecutorService threads = Executors.newFixedThreadPool(computeThreadCount())) {
      election.cascade.shuffles.values().stream()
          .map(
              shuffle ->
                  CompletableFuture.runAsync(() -> checkShuffle(shuffle, violations), threads))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  /** Returns how many shuffles fit in the heap at once; the log takes as much as one more. */
  private int computeThreadCount() {
    Runtime runtime = Runtime.getRuntime();
    long shuffleCount = runtime.maxMemory() / (HEAP_BYTES_PER_VOTER * archive.getRollSize());
    return Math.clamp(shuffleCount - 1, 1, runtime.availableProcessors());
  }

  private void checkShuffle(Entry shuffle, Violations violations) {
    Boolean accepted = election.cascade.decisions.get(shuffle.computeId());
    if (accepted == null) {
      return;
    }
    try {
      verifier.accept(shuffle);
      violations.require(accepted, Check.VALID_SHUFFLE_REJECTED, shuffle);
    } catch (IllegalArgumentException exception) {
      violations.require(
          !accepted, Check.INVALID_SHUFFLE_ACCEPTED, shuffle + " (" + exception.getMessage() + ")");
    }
  }

  private void verifyBayerGroth(BayerGrothVerifier proofs, Entry shuffle) {
    Fields body = shuffle.openBody().skipBytes(2);
    proofs.verifyShuffle(
        shuffle.getAuthor().computeAuthorHash(archive.electionId),
        election.readListRecords(body.readHash()),
        archive.readBlob(body.readBlobId()),
        archive.readBlob(body.readBlobId()));
  }

  private void verifyTereliusWikstrom(TereliusWikstromVerifier proofs, Entry shuffle) {
    Fields commitment = openEntry(Entry.COMMITMENT, shuffle.getAuthor());
    List<ECPoint> u = openBlob(commitment).readPoints(archive.getRollSize());
    proofs.verifyCommitment(
        shuffle.getAuthor().computeAuthorHash(archive.electionId),
        u,
        openBlob(commitment),
        commitment);
    Fields ready = openEntry(Entry.READY, shuffle.getAuthor()).skipBytes(2);
    BitSet keepList = BitSet.valueOf(archive.readBlob(ready.readBlobId()));
    Fields body = shuffle.openBody().skipBytes(2);
    Ciphertexts input = election.readList(body.readHash());
    Ciphertexts output = election.readList(body.readBlobId());
    int count = input.firstPoints().size();
    if (keepList.cardinality() != count
        || keepList.length() > u.size()
        || output.firstPoints().size() != count) {
      throw new IllegalArgumentException("shuffle.encoding");
    }
    proofs.verifyShuffle(
        keepList.stream().mapToObj(u::get).toList(),
        election.computeElectionKey(),
        input,
        output,
        openBlob(body),
        body);
  }

  private Fields openEntry(int type, Trustee author) {
    return election.findFirstEntry(type, author).openBody();
  }

  private Fields openBlob(Fields body) {
    return new Fields(archive.readBlob(body.readBlobId()));
  }
}
