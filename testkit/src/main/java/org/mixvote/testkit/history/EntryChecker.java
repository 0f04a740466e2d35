package org.mixvote.testkit.history;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.bouncycastle.math.ec.ECPoint;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.mixvote.testkit.history.format.Archive;
import org.mixvote.testkit.history.format.Bytes;
import org.mixvote.testkit.history.format.Entry;
import org.mixvote.testkit.history.format.Fields;
import org.mixvote.testkit.history.format.Group;
import org.mixvote.testkit.history.format.Trustee;
import org.mixvote.testkit.history.proof.CeremonyProofs;
import org.mixvote.testkit.history.proof.SigmaProofs;

/**
 * Verifies the proofs and authorizations in ballots, deals, complaints, verifiable shares, roll
 * changes and the operators' orders.
 */
record EntryChecker(Archive archive, ElectionModel election, Violations violations) {
  private static final int BALLOT_PROOF_OFFSET = 135;

  void checkEntries() {
    CeremonyProofs ceremony = new CeremonyProofs(archive, election.listEntries(Entry.DEAL));
    checkEach(Entry.DEAL, Check.DEAL_INVALID, ceremony::isValidDeal);
    checkEach(Entry.COMPLAINT, Check.COMPLAINT_UNPROVEN, ceremony::isValidComplaint);
    checkEach(Entry.VERIFIABLE_SHARE, Check.VERIFIABLE_SHARE_UNPROVEN, ceremony::isValidShareProof);
    byte[] electionKey = Group.encodePoints(List.of(election.computeElectionKey()));
    checkEach(
        Entry.BALLOT, Check.BALLOT_SIGNATURE, ballot -> hasValidSignature(ballot, electionKey));
    checkEach(Entry.BALLOT, Check.BALLOT_PROOF, ballot -> hasValidProof(ballot, electionKey));
    checkEach(Entry.REISSUE, Check.REISSUE_UNAUTHORIZED, this::isAuthorizedReissue);
    checkEach(Entry.REVOCATION, Check.REVOCATION_UNAUTHORIZED, this::isAuthorizedRevocation);
    checkEach(
        Entry.CANCELLATION,
        Check.CANCELLATION_UNAUTHORIZED,
        entry -> isSignedByQuorum(entry, "cancellation", 2 + entry.openBody().readInteger(2)));
    checkEach(
        Entry.RESCHEDULE,
        Check.RESCHEDULE_UNAUTHORIZED,
        entry -> isSignedByQuorum(entry, "reschedule", Integer.BYTES + 2 * Long.BYTES));
    checkEach(
        Entry.CLOSE_CONFIRMATION,
        Check.CLOSE_CONFIRMATION_UNAUTHORIZED,
        entry -> isSignedByQuorum(entry, "close-confirmation", Long.BYTES));
    checkEach(
        Entry.EMBARGO_EXTENSION,
        Check.EMBARGO_EXTENSION_INVALID,
        entry -> isSignedByQuorum(entry, "embargo-extension", Long.BYTES));
  }

  private void checkEach(int entryType, Check check, Predicate<Entry> isValid) {
    election.listEntries(entryType).parallelStream()
        .forEach(
            entry -> {
              try {
                violations.require(isValid.test(entry), check, entry);
              } catch (IllegalArgumentException exception) {
                violations.require(false, check, entry + " (" + exception.getMessage() + ")");
              }
            });
  }

  private boolean hasValidSignature(Entry ballot, byte[] electionKey) {
    ECPoint credentialKey = ballot.openBody().skipBytes(4).readPoint();
    return verifyBallotProof(
        ballot,
        BALLOT_PROOF_OFFSET + SigmaProofs.SCHNORR_SIZE,
        "ballot-signature",
        electionKey,
        credentialKey);
  }

  private boolean hasValidProof(Entry ballot, byte[] electionKey) {
    List<ECPoint> ciphertext =
        ballot.openBody().skipBytes(ElectionModel.CIPHERTEXT_OFFSET).readPoints(2);
    return !ciphertext.getLast().isInfinity()
        && verifyBallotProof(
            ballot, BALLOT_PROOF_OFFSET, "ballot-proof", electionKey, ciphertext.getFirst());
  }

  /** Verifies the Schnorr proof at {@code offset}, which covers all bytes before it. */
  private boolean verifyBallotProof(
      Entry ballot, int offset, String purpose, byte[] electionKey, ECPoint key) {
    Fields body = ballot.openBody();
    byte[] context =
        Bytes.computeHash(
            Bytes.encodeLabel(purpose), archive.electionId, electionKey, body.readBytes(offset));
    return !key.isInfinity() && SigmaProofs.verifySchnorr(context, key, body);
  }

  private boolean isAuthorizedReissue(Entry reissue) {
    Fields body = reissue.openBody();
    byte[] subject = body.readBytes(4 + Group.POINT_SIZE);
    List<Trustee> registrars = archive.listTrustees("registrar");
    return body.readInteger(4) == registrars.size()
        && registrars.stream().allMatch(registrar -> verifyReissuePart(registrar, subject, body));
  }

  private boolean verifyReissuePart(Trustee registrar, byte[] subject, Fields body) {
    ECPoint keyPart = body.readPoint();
    byte[] message =
        Bytes.concatenate(
            Bytes.encodeLabel("reissue"),
            archive.electionId,
            Bytes.encodeShort(registrar.index()),
            subject,
            Group.encodePoints(List.of(keyPart)));
    return SigmaProofs.verifySchnorr(Bytes.computeHash(message), keyPart, body)
        && archive.isSignedBy(registrar, message, body.readBytes(Ed25519.SIGNATURE_SIZE));
  }

  private boolean isAuthorizedRevocation(Entry revocation) {
    Fields body = revocation.openBody();
    byte[] message =
        Bytes.concatenate(
            Bytes.encodeLabel("revocation"),
            archive.electionId,
            body.readBytes(4 + Group.POINT_SIZE + 1));
    List<Trustee> registrars = archive.listTrustees("registrar");
    return body.readInteger(4) == registrars.size()
        && registrars.stream()
            .allMatch(
                registrar ->
                    archive.isSignedBy(registrar, message, body.readBytes(Ed25519.SIGNATURE_SIZE)));
  }

  private boolean isSignedByQuorum(Entry entry, String label, int signedByteCount) {
    Fields body = entry.openBody();
    byte[] message =
        Bytes.concatenate(
            Bytes.encodeLabel(label), archive.electionId, body.readBytes(signedByteCount));
    Set<Trustee> signers = new HashSet<>();
    for (int count = body.readInteger(4); count > 0; count--) {
      Trustee signer = new Trustee(Trustee.REPLICA, body.readInteger(1));
      if (archive.isSignedBy(signer, message, body.readBytes(Ed25519.SIGNATURE_SIZE))) {
        signers.add(signer);
      }
    }
    return signers.size() >= archive.getQuorumSize();
  }
}
