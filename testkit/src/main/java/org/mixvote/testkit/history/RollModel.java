package org.mixvote.testkit.history;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.bouncycastle.math.ec.ECPoint;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.mixvote.testkit.history.format.Archive;
import org.mixvote.testkit.history.format.Entry;
import org.mixvote.testkit.history.format.Fields;
import org.mixvote.testkit.history.format.Group;
import org.mixvote.testkit.history.proof.SigmaProofs;

/** Each roll index's key, under the reissues and revocations so far. */
final class RollModel {
  private static final int MAXIMUM_REISSUE_COUNT = 15;

  private final Archive archive;
  private final ScheduleModel schedule;
  private final Violations violations;
  private final byte[] credentialKeys;
  private final Map<Integer, Set<ECPoint>> replacedKeysByVoter = new HashMap<>();
  private final Set<Integer> revokedVoters = new HashSet<>();

  RollModel(Archive archive, ScheduleModel schedule, Violations violations) {
    this.archive = archive;
    this.schedule = schedule;
    this.violations = violations;
    credentialKeys = archive.readBlob(archive.manifest.requiredAt("/roll/hash").asText());
  }

  boolean isRevoked(int voter) {
    return revokedVoters.contains(voter);
  }

  boolean isReplacedKey(int voter, ECPoint key) {
    return replacedKeysByVoter.getOrDefault(voter, Set.of()).contains(key);
  }

  boolean isAtReissueLimit(int voter) {
    return replacedKeysByVoter.getOrDefault(voter, Set.of()).size() >= MAXIMUM_REISSUE_COUNT;
  }

  void checkCredential(Entry ballot) {
    Fields body = ballot.openBody();
    int voter = body.readInteger(4);
    violations.require(!isRevoked(voter), Check.REVOKED_INDEX_USED, ballot);
    violations.require(
        Arrays.equals(
            body.readBytes(Group.POINT_SIZE), openCredentialKey(voter).readBytes(Group.POINT_SIZE)),
        Check.BALLOT_CREDENTIAL,
        ballot);
  }

  private Fields openCredentialKey(int voter) {
    return new Fields(credentialKeys).skipBytes(voter * Group.POINT_SIZE);
  }

  void applyRevocation(Entry revocation, IntPredicate hasBallot) {
    Fields body = revocation.openBody();
    int voter = body.readInteger(4);
    violations.require(revokedVoters.add(voter), Check.REVOKED_INDEX_USED, revocation);
    violations.require(!hasBallot.test(voter), Check.REVOCATION_AFTER_BALLOT, revocation);
    violations.require(
        archive.rules.hasCourtOrders()
            && !schedule.closed
            && voter < archive.getRollSize()
            && body.readPoint().equals(openCredentialKey(voter).readPoint())
            && body.readInteger(1) <= 1,
        Check.REVOCATION_INVALID,
        revocation);
  }

  void applyReissue(Entry reissue) {
    Fields body = reissue.openBody();
    int voter = body.readInteger(4);
    violations.require(!isRevoked(voter), Check.REVOKED_INDEX_USED, reissue);
    ECPoint replacedKey = body.readPoint();
    ECPoint key = Group.CURVE.getInfinity();
    for (int count = body.readInteger(4); count > 0; count--) {
      key = key.add(body.readPoint());
      body.skipBytes(SigmaProofs.SCHNORR_SIZE + Ed25519.SIGNATURE_SIZE);
    }
    Set<ECPoint> replacedKeys = replacedKeysByVoter.computeIfAbsent(voter, _ -> new HashSet<>());
    replacedKeys.add(replacedKey);
    violations.require(
        replacedKeys.size() <= MAXIMUM_REISSUE_COUNT, Check.REISSUE_LIMIT_EXCEEDED, reissue);
    violations.require(
        !schedule.closed
            && replacedKey.equals(openCredentialKey(voter).readPoint())
            && !key.isInfinity()
            && !replacedKeys.contains(key),
        Check.REISSUE_INVALID,
        reissue);
    ByteBuffer.wrap(credentialKeys).put(voter * Group.POINT_SIZE, Group.encodePoints(List.of(key)));
  }
}
