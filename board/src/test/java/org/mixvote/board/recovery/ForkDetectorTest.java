package org.mixvote.board.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.board.core.ReplicaCore;
import org.mixvote.board.message.Block;
import org.mixvote.board.message.BlockResponse;
import org.mixvote.board.message.CertifiedBlock;
import org.mixvote.board.message.ForkProof;
import org.mixvote.board.message.JoinReply;
import org.mixvote.board.message.JoinRequest;
import org.mixvote.board.message.Message;
import org.mixvote.board.message.Proposal;
import org.mixvote.board.message.Vote;
import org.mixvote.board.message.VotePhase;
import org.mixvote.board.message.VoteStatement;
import org.mixvote.board.state.Entry;
import org.mixvote.board.storage.RocksBoardStore;
import org.mixvote.board.storage.StoreOwner;
import org.mixvote.board.testing.ManualHost;
import org.mixvote.board.testing.ReplicaKeys;
import org.mixvote.board.testing.WriteOnceStateMachine;
import org.mixvote.common.Hash;
import org.mixvote.tlog.ReplicaSignature;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.checkpoint.Checkpoint;
import org.mixvote.tlog.checkpoint.ForkException;
import org.mixvote.tlog.entry.Tick;
import org.mixvote.tlog.merkle.MerkleHash;

/** Replicas 1 to 3 sign two logs, and replica 0 receives their messages. */
class ForkDetectorTest {
  private static final Hash NONCE = Hash.compute(new byte[] {0});
  private static final Hash OTHER_ROOT = Hash.compute(new byte[] {1});
  private static final Block FIRST_BLOCK = createBlock(0, MerkleHash.EMPTY_ROOT);
  private static final Hash FIRST_ROOT = FIRST_BLOCK.getEntries().getFirst().getLeafHash();
  private static final Block CONFLICTING_BLOCK = createBlock(1, OTHER_ROOT);

  private final ReplicaKeys keys = new ReplicaKeys(4, "log");
  private final ManualHost host = new ManualHost();
  @AutoClose private final RocksBoardStore store;
  private ReplicaCore core;

  ForkDetectorTest(@TempDir Path directory) throws IOException {
    store = RocksBoardStore.open(directory, new StoreOwner(keys.getIdentity().logId(), 0));
    store.appendBlock(certifyBlock(FIRST_BLOCK));
    store.writeCheckpoint(certifyCheckpoint(1, FIRST_ROOT));
    core = new ReplicaCore(keys.createContext(0, host, store), new WriteOnceStateMachine(), NONCE);
  }

  @Test
  void runningReplicaReportsAFetchedConflictingBlockAndContinues() {
    joinPeers();

    deliverBlocks(CONFLICTING_BLOCK);
    expireTimers();
    deliverBlocks(createBlock(1, FIRST_ROOT), createBlock(2, OTHER_ROOT));

    assertThat(core.findFork().orElseThrow().getCheckName()).isEqualTo("log.fork");
    assertThat(core.getStatus().height()).isEqualTo(2);
    assertThat(store.getBlockCount()).isEqualTo(2);
  }

  @Test
  void runningReplicaContinuesAfterACommitQuorumForAConflictingBlock() {
    joinPeers();

    deliverMessage(1, new Proposal(0, CONFLICTING_BLOCK, List.of(), List.of()));
    VoteStatement commit = VoteStatement.ofBlock(VotePhase.COMMIT, 0, CONFLICTING_BLOCK);
    for (ReplicaSignature signature : certifyBlock(CONFLICTING_BLOCK).signatures()) {
      deliverMessage(signature.replicaIndex(), new Vote(commit, signature));
    }

    assertThat(store.getBlockCount()).isEqualTo(1);
    assertThat(core.runStep()).as("next step").isGreaterThan(host.getMonotonicMillis());
  }

  @Test
  void conflictingBlockYieldsEvidenceFromItsSendersCheckpoint() {
    joinPeers();
    host.getSentMessages(1).clear();
    CertifiedCheckpoint conflicting = certifyCheckpoint(1, OTHER_ROOT);

    deliverBlocks(CONFLICTING_BLOCK);
    Hash nonce = ((JoinRequest) host.getSentMessages(1).getFirst()).nonce();
    deliverMessage(1, new JoinReply(nonce, Optional.of(conflicting), Optional.empty()));
    expireTimers();

    assertThat(((ForkException) core.findFork().orElseThrow()).getFirst()).isEqualTo(conflicting);
    assertThat(host.getSentMessages(1))
        .anyMatch(
            sent ->
                sent instanceof JoinReply reply
                    && reply.checkpoint().equals(store.readCheckpoint()));
    core.onPeerConnected(3);
    assertThat(host.getSentMessages(3)).hasAtLeastOneElementOfType(ForkProof.class);
  }

  @Test
  void startingReplicaWithAConflictNeverCatchesUpAndStops() {
    deliverBlocks(CONFLICTING_BLOCK);
    joinPeers();

    assertThat(core.getStatus().participation().isCaughtUp()).isFalse();
    assertThatThrownBy(this::expireTimers).hasMessageContaining("log.fork");
  }

  @Test
  void restartedReplicaWithAForkProofKeepsRunning() {
    WriteOnceStateMachine application = new WriteOnceStateMachine();
    application.raiseForkAlarm();
    core = new ReplicaCore(keys.createContext(0, host, store), application, NONCE);
    deliverBlocks(CONFLICTING_BLOCK);
    deliverMessage(
        1,
        new ForkProof(
            certifyCheckpoint(1, OTHER_ROOT),
            certifyCheckpoint(1, FIRST_ROOT),
            FIRST_ROOT,
            List.of()));

    joinPeers();
    expireTimers();

    assertThat(core.findFork()).isPresent();
    assertThat(core.getStatus().participation().isCaughtUp()).isFalse();
  }

  @Test
  void onlyAValidProofReportsAFork() {
    joinPeers();
    CertifiedCheckpoint own = certifyCheckpoint(1, FIRST_ROOT);
    CertifiedCheckpoint extension =
        certifyCheckpoint(2, MerkleHash.hashChildren(FIRST_ROOT, NONCE));
    CertifiedCheckpoint conflicting =
        certifyCheckpoint(2, MerkleHash.hashChildren(OTHER_ROOT, NONCE));
    List<Hash> hashes = List.of(NONCE);

    for (ForkProof forged :
        List.of(
            new ForkProof(own, extension, FIRST_ROOT, hashes),
            new ForkProof(own, extension, OTHER_ROOT, hashes),
            new ForkProof(own, own, OTHER_ROOT, List.of()),
            new ForkProof(extension, own, OTHER_ROOT, List.of()),
            new ForkProof(certifyCheckpoint(0, MerkleHash.EMPTY_ROOT), own, OTHER_ROOT, List.of()),
            new ForkProof(removeSignature(own), conflicting, OTHER_ROOT, hashes),
            new ForkProof(own, removeSignature(conflicting), OTHER_ROOT, hashes))) {
      deliverMessage(1, forged);
      expireTimers();
      assertThat(core.findFork()).isEmpty();
    }

    deliverMessage(1, new ForkProof(own, conflicting, OTHER_ROOT, hashes));
    assertThat(core.findFork()).containsInstanceOf(ForkException.class);
  }

  private void joinPeers() {
    for (int peerIndex = 1; peerIndex <= 2; peerIndex++) {
      deliverMessage(peerIndex, new JoinReply(NONCE, Optional.empty(), Optional.empty()));
    }
  }

  private void deliverBlocks(Block... blocks) {
    deliverMessage(1, new BlockResponse(Arrays.stream(blocks).map(this::certifyBlock).toList()));
  }

  private void deliverMessage(int peerIndex, Message message) {
    core.onMessage(peerIndex, message);
    core.runStep();
  }

  private void expireTimers() {
    host.advanceClock(10_000);
    core.runStep();
  }

  private static Block createBlock(long height, Hash previousRoot) {
    return new Block(height, 1, previousRoot, List.of(Entry.of(new Tick(height + 1).toEntry())));
  }

  private CertifiedBlock certifyBlock(Block block) {
    VoteStatement commit = VoteStatement.ofBlock(VotePhase.COMMIT, 0, block);
    return new CertifiedBlock(
        block, 0, signMessage(commit.toSignedBytes(keys.getIdentity().logId())));
  }

  private CertifiedCheckpoint certifyCheckpoint(long size, Hash root) {
    Checkpoint checkpoint = new Checkpoint(keys.getIdentity().logId(), size, root);
    return new CertifiedCheckpoint(checkpoint, signMessage(checkpoint.toNoteText()));
  }

  private static CertifiedCheckpoint removeSignature(CertifiedCheckpoint certified) {
    return new CertifiedCheckpoint(certified.checkpoint(), certified.signatures().subList(0, 2));
  }

  private List<ReplicaSignature> signMessage(byte[] message) {
    return IntStream.rangeClosed(1, 3)
        .mapToObj(index -> new ReplicaSignature(index, keys.getKey(index).sign(message)))
        .toList();
  }
}
