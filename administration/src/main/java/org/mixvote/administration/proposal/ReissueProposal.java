package org.mixvote.administration.proposal;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import org.mixvote.administration.registrar.RegistrarDirectory;
import org.mixvote.client.voting.CredentialView;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.election.entry.ElectionEntry;
import org.mixvote.election.entry.ReissueEntry;
import org.mixvote.election.entry.ReissuePart;
import org.mixvote.election.json.Constraints;
import org.mixvote.election.json.Json;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.Roll;
import org.mixvote.election.participant.Role;
import org.mixvote.math.Point;
import org.mixvote.tlog.checkpoint.Receipt;

/** Asks every registrar to replace the codes of one voter. It names nobody. */
public record ReissueProposal(
    int formatVersion, Hash electionId, int voterNumber, Point replacedKey)
    implements Proposal<ReissuePart> {
  public ReissueProposal {
    Json.requireFormatVersion(formatVersion, FORMAT_VERSION);
    Constraints.requireRange("voter_number", voterNumber, 0, Roll.MAXIMUM_SIZE - 1);
  }

  /** Proposes to replace the current key in {@code view}, unless new codes would be useless. */
  public static ReissueProposal create(Manifest manifest, int voterNumber, CredentialView view) {
    if (view.pollState().hasClosed()) {
      throw new VerificationException("reissue.polls_closed", "polls have closed");
    }
    if (view.credential().getRevocation().isPresent()) {
      throw new VerificationException(
          "reissue.revoked",
          "voter number %s is revoked, which is permanent".formatted(voterNumber));
    }
    if (view.credential().getCurrentBallot().isPresent() && !manifest.isRevotingAllowed()) {
      throw new VerificationException(
          "reissue.already_voted",
          "voter number %s has a saved ballot, which new codes cannot replace because revoting is off"
              .formatted(voterNumber));
    }
    return new ReissueProposal(
        FORMAT_VERSION,
        manifest.getElectionId(),
        voterNumber,
        Point.decode(view.credential().getPublicKeyBytes()));
  }

  /** Returns the proposal that a verified {@code receipt} shows to have taken effect. */
  public static ReissueProposal fromReceipt(Manifest manifest, Receipt receipt) {
    if (!(ElectionEntry.fromEntry(receipt.getEntry()) instanceof ReissueEntry entry)) {
      throw new MalformedDataException(
          "the receipt of log entry %s is not that of a reissue".formatted(receipt.getIndex()));
    }
    return new ReissueProposal(
        FORMAT_VERSION, manifest.getElectionId(), entry.rollIndex(), entry.replacedKey());
  }

  /** Returns the content of a signature file, which holds only the new code's public key. */
  public byte[] createSignatureFile(Manifest manifest, RegistrarDirectory signer)
      throws IOException {
    signer.requireManifest(manifest);
    ByteWriter writer = ProposalFiles.startSignatureFile(this, signer.getRegistrar().getIndex());
    signer.getRegistrar().signReissue(manifest, voterNumber, replacedKey).encode(writer);
    return writer.toBytes();
  }

  @JsonIgnore
  @Override
  public Role getSignerRole() {
    return Role.REGISTRAR;
  }

  @Override
  public int countRequiredSigners(Manifest manifest) {
    return manifest.getRegistrars().size();
  }

  @Override
  public String formatText(Manifest manifest) {
    return """
        Election: %s (%s)
        Proposal: give voter number %s new codes.
        The codes of the key %s stop working.
        A ballot that is already saved still counts%s.
        It needs the signatures of all %s registrars. Each should identify the voter itself.
        """
        .formatted(
            manifest.getTitle().getText("en"),
            electionId,
            voterNumber,
            HexFormat.of().formatHex(replacedKey.toBytes()),
            manifest.isRevotingAllowed() ? ", unless the voter votes again" : "",
            countRequiredSigners(manifest));
  }

  @Override
  public ReissuePart decodeSignature(ByteReader reader, Manifest manifest, int signerIndex) {
    ReissuePart part = ReissuePart.decode(reader);
    part.verify(manifest, signerIndex, voterNumber, replacedKey);
    return part;
  }

  @Override
  public ElectionEntry buildEntry(List<ReissuePart> signatures) {
    return new ReissueEntry(voterNumber, replacedKey, signatures);
  }
}
