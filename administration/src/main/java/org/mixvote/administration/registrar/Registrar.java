package org.mixvote.administration.registrar;

import java.util.List;
import org.mixvote.administration.draft.ElectionDraft;
import org.mixvote.common.Hash;
import org.mixvote.common.ProgressListener;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.credential.RollPart;
import org.mixvote.crypto.credential.VoterCode;
import org.mixvote.crypto.secret.SecretSeed;
import org.mixvote.election.entry.ReissuePart;
import org.mixvote.election.entry.RevocationEntry;
import org.mixvote.election.entry.RevocationReason;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.Roll;
import org.mixvote.election.manifest.RollSignatures;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.math.Point;
import org.mixvote.tlog.blob.BlobDescriptor;
import org.mixvote.tlog.key.Signature;

/** One registrar's codes, which follow from its key, the draft and the assignment of voters. */
public final class Registrar {
  private static final int FIRST_ISSUE_NUMBER = 0;
  private static final int REISSUE_NUMBER = 1;

  /** The sum of all roll parts, and this registrar's signature on it. */
  public record SignedRoll(Roll roll, Signature signature) {}

  private final ElectionDraft draft;
  private final KeyFile key;
  private final int index;
  private final SecretSeed codeSeed;

  /** Another {@code assignmentHash} gives other codes, so no code ever goes to two people. */
  public Registrar(ElectionDraft draft, KeyFile key, Hash assignmentHash) {
    this.draft = draft;
    this.key = key;
    index = draft.requireRegistrarIndex(key);
    codeSeed = key.getSeed().deriveSeed("voter-codes", assignmentHash.toBytes());
  }

  public int getIndex() {
    return index;
  }

  public VoterCode deriveCode(int rollIndex) {
    return VoterCode.derive(codeSeed, draft.nonce(), rollIndex, FIRST_ISSUE_NUMBER);
  }

  /**
   * The board never lets a key return, so each reissue gets a new code without a stored counter.
   */
  public VoterCode deriveReissuedCode(int rollIndex, Point replacedKey) {
    return VoterCode.derive(
        codeSeed.deriveSeed("reissue", replacedKey.toBytes()),
        draft.nonce(),
        rollIndex,
        REISSUE_NUMBER);
  }

  /** Returns this registrar's part of a reissue. {@code manifest} must have its draft and roll. */
  public ReissuePart signReissue(Manifest manifest, int rollIndex, Point replacedKey) {
    return ReissuePart.create(
        manifest,
        key,
        rollIndex,
        replacedKey,
        deriveReissuedCode(rollIndex, replacedKey).deriveKeyPart(draft.nonce(), rollIndex));
  }

  public Signature signRevocation(
      Manifest manifest, int rollIndex, Point revokedKey, RevocationReason reason) {
    return key.getSigningKey()
        .sign(
            new RevocationEntry(rollIndex, revokedKey, reason, List.of())
                .buildSignedMessage(manifest));
  }

  /** Returns the public keys of this registrar's codes, with their proof of possession. */
  public RollPart createRollPart(ProgressListener progress) {
    return RollPart.create(draft.nonce(), index, draft.rollSize(), this::deriveCode, progress);
  }

  public RollPart createRollPart() {
    return createRollPart(ProgressListener.NONE);
  }

  public SignedRoll signRoll(List<RollPart> parts) {
    return signRoll(parts, ProgressListener.NONE);
  }

  /** Checks every registrar's part, given in index order, and signs their sum. */
  public SignedRoll signRoll(List<RollPart> parts, ProgressListener progress) {
    int registrarCount = draft.participants().registrars().size();
    if (parts.size() != registrarCount) {
      throw new VerificationException(
          "roll.part_count",
          "got %s roll parts, expected %s".formatted(parts.size(), registrarCount));
    }
    // Whoever substituted a valid part of their own could vote without this registrar's codes.
    RollPart ownPart = parts.get(index);
    if (ownPart.getSize() != draft.rollSize()
        || !ownPart.isCreatedFrom(draft.nonce(), index, this::deriveCode, progress)) {
      throw new VerificationException(
          "roll.own_part", "the part of registrar " + index + " is not the one that it issued");
    }
    int keysPerChunk = BlobDescriptor.getRecordsPerChunk(Point.BYTE_COUNT);
    List<byte[]> chunks = RollPart.combine(draft.nonce(), parts, keysPerChunk, progress);
    Roll roll = Roll.generate(draft.rollSize(), (from, _) -> chunks.get(from / keysPerChunk));
    return new SignedRoll(roll, RollSignatures.sign(draft.nonce(), roll.getReference(), key));
  }
}
