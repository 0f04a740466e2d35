package org.mixvote.tlog.merkle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.tlog.LeafList;

class MerkleProofsTest {
  private static final int MAXIMUM_SIZE = 35;
  private static final Hash WRONG_HASH = Hash.compute(new byte[] {9});

  private final List<Hash> leaves =
      IntStream.range(0, MAXIMUM_SIZE)
          .mapToObj(index -> MerkleHash.hashLeaf(new byte[] {(byte) index}))
          .toList();
  private final LeafList tree = new LeafList(leaves);

  @Test
  void frontierReportsEveryCompleteSubtreeOnce() {
    MerkleFrontier frontier = new MerkleFrontier();
    List<Hash> nodes = new ArrayList<>();
    NodeConsumer consumer =
        (level, index, hash) -> {
          int startIndex = (int) (index << level);
          assertThat(hash)
              .isEqualTo(computeRoot(leaves.subList(startIndex, startIndex + (1 << level))));
          nodes.add(hash);
        };

    leaves.forEach(leaf -> frontier.append(leaf, consumer));

    assertThat(nodes)
        .doesNotHaveDuplicates()
        .hasSize(2 * leaves.size() - Integer.bitCount(leaves.size()));
  }

  @Test
  void rootsAndProofsEqualTheRecursiveDefinitions() {
    assertThat(leaves.get(7)).isEqualTo(Hash.compute(new byte[] {0, 7}));
    for (int size = 1; size <= MAXIMUM_SIZE; size++) {
      List<Hash> prefix = leaves.subList(0, size);
      assertThat(MerkleProofs.computeRoot(tree, size)).isEqualTo(computeRoot(prefix));
      for (int index = 0; index < size; index++) {
        assertThat(MerkleProofs.buildInclusionProof(tree, index, size))
            .isEqualTo(computePath(index, prefix));
        assertThat(MerkleProofs.buildConsistencyProof(tree, index + 1L, size))
            .isEqualTo(computeSubproof(index + 1, prefix, true));
      }
    }
  }

  @Test
  void inclusionProofFailsAfterAnyChange() {
    for (int size = 1; size <= MAXIMUM_SIZE; size++) {
      for (int index = 0; index < size; index++) {
        checkInclusion(index, size);
      }
    }
  }

  @Test
  void consistencyProofFailsAfterAnyChange() {
    for (int newSize = 1; newSize <= MAXIMUM_SIZE; newSize++) {
      for (int oldSize = 1; oldSize <= newSize; oldSize++) {
        checkConsistency(oldSize, newSize);
      }
    }
  }

  @Test
  void emptyPrefixHasOneRoot() {
    PrefixProof.build(tree, 0, MAXIMUM_SIZE).verify(0, MAXIMUM_SIZE, tree.computeRoot());
    assertFails(
        "log.consistency",
        () ->
            new PrefixProof(0, WRONG_HASH, List.of()).verify(0, MAXIMUM_SIZE, tree.computeRoot()));
    assertFails(
        "log.prefix",
        () -> PrefixProof.build(tree, 0, MAXIMUM_SIZE).verify(1, MAXIMUM_SIZE, tree.computeRoot()));
  }

  private void checkInclusion(int index, int size) {
    Hash root = MerkleProofs.computeRoot(tree, size);
    Hash leaf = leaves.get(index);
    List<Hash> proof = MerkleProofs.buildInclusionProof(tree, index, size);
    MerkleProofs.verifyInclusion(leaf, index, size, root, proof);
    assertFails(
        "log.inclusion", () -> MerkleProofs.verifyInclusion(WRONG_HASH, index, size, root, proof));
    assertFails(
        "log.inclusion", () -> MerkleProofs.verifyInclusion(leaf, index + 1L, size, root, proof));
    for (List<Hash> altered : alterProof(proof)) {
      assertFails(
          "log.inclusion", () -> MerkleProofs.verifyInclusion(leaf, index, size, root, altered));
    }
  }

  private void checkConsistency(int oldSize, int newSize) {
    Hash oldRoot = MerkleProofs.computeRoot(tree, oldSize);
    Hash newRoot = MerkleProofs.computeRoot(tree, newSize);
    List<Hash> proof = MerkleProofs.buildConsistencyProof(tree, oldSize, newSize);
    MerkleProofs.verifyConsistency(oldSize, oldRoot, newSize, newRoot, proof);
    assertFails(
        "log.consistency",
        () -> MerkleProofs.verifyConsistency(oldSize, WRONG_HASH, newSize, newRoot, proof));
    assertFails(
        "log.consistency",
        () -> MerkleProofs.verifyConsistency(oldSize, oldRoot, newSize, WRONG_HASH, proof));
    for (List<Hash> altered : alterProof(proof)) {
      assertFails(
          "log.consistency",
          () -> MerkleProofs.verifyConsistency(oldSize, oldRoot, newSize, newRoot, altered));
    }
  }

  private static List<List<Hash>> alterProof(List<Hash> proof) {
    List<List<Hash>> variants = new ArrayList<>();
    variants.add(append(proof, WRONG_HASH));
    for (int index = 0; index < proof.size(); index++) {
      variants.add(proof.subList(0, index));
      variants.add(new ArrayList<>(proof));
      variants.getLast().set(index, WRONG_HASH);
    }
    return variants;
  }

  private static void assertFails(String checkName, Runnable check) {
    assertThatThrownBy(check::run)
        .isInstanceOf(VerificationException.class)
        .hasMessageStartingWith(checkName);
  }

  /** MTH of RFC 6962. */
  private static Hash computeRoot(List<Hash> nodes) {
    if (nodes.size() == 1) {
      return nodes.getFirst();
    }
    return Hash.compute(
        new byte[] {1},
        computeRoot(getLeft(nodes)).toBytes(),
        computeRoot(getRight(nodes)).toBytes());
  }

  /** PATH of RFC 6962. */
  private static List<Hash> computePath(int index, List<Hash> nodes) {
    if (nodes.size() == 1) {
      return List.of();
    }
    int split = getLeft(nodes).size();
    return index < split
        ? append(computePath(index, getLeft(nodes)), computeRoot(getRight(nodes)))
        : append(computePath(index - split, getRight(nodes)), computeRoot(getLeft(nodes)));
  }

  /** SUBPROOF of RFC 6962. */
  private static List<Hash> computeSubproof(int oldSize, List<Hash> nodes, boolean isOldRoot) {
    if (oldSize == nodes.size()) {
      return isOldRoot ? List.of() : List.of(computeRoot(nodes));
    }
    int split = getLeft(nodes).size();
    return oldSize <= split
        ? append(computeSubproof(oldSize, getLeft(nodes), isOldRoot), computeRoot(getRight(nodes)))
        : append(
            computeSubproof(oldSize - split, getRight(nodes), false), computeRoot(getLeft(nodes)));
  }

  private static List<Hash> getLeft(List<Hash> nodes) {
    return nodes.subList(0, Integer.highestOneBit(nodes.size() - 1));
  }

  private static List<Hash> getRight(List<Hash> nodes) {
    return nodes.subList(getLeft(nodes).size(), nodes.size());
  }

  private static List<Hash> append(List<Hash> hashes, Hash hash) {
    return Stream.concat(hashes.stream(), Stream.of(hash)).toList();
  }
}
