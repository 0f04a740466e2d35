package org.mixvote.administration.proposal;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.mixvote.administration.input.Contributions;
import org.mixvote.administration.input.ReceiptFiles;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.election.entry.ElectionEntry;
import org.mixvote.election.json.DocumentFiles;
import org.mixvote.election.json.Json;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.tlog.checkpoint.CheckpointVerifier;
import org.mixvote.tlog.checkpoint.Receipt;

/** The files of a proposal, of its signatures, and of the receipt that proves it was logged. */
public final class ProposalFiles {
  private static final byte[] SIGNATURE_LABEL =
      ByteWriter.withLabel("mixvote/v1/proposal-signature").toBytes();

  private static final Map<Class<?>, String> COMMAND_NAMES =
      Map.of(
          ReissueProposal.class,
          "reissue",
          PostponementProposal.class,
          "postpone",
          CloseConfirmationProposal.class,
          "confirm-close",
          EmbargoExtensionProposal.class,
          "extend-embargo",
          CancellationProposal.class,
          "cancel");

  private ProposalFiles() {}

  public static void writeProposal(Path file, Proposal<?> proposal) throws IOException {
    DurableFiles.createFile(file, Json.encodePretty(proposal));
  }

  public static <P extends Proposal<?>> P readProposal(Path file, Class<P> type, Manifest manifest)
      throws IOException {
    String commandName = COMMAND_NAMES.get(type);
    P proposal =
        DocumentFiles.readJson(file, type, "a proposal from '" + commandName + " propose'");
    if (!proposal.electionId().equals(manifest.getElectionId())) {
      throw new VerificationException(
          "proposal.election_id",
          "%s is for election %s, expected %s"
              .formatted(file, proposal.electionId(), manifest.getElectionId()));
    }
    return proposal;
  }

  /** Verifies signature files, given in any order, and returns the entry that they authorize. */
  public static <S> ElectionEntry assembleEntry(
      Proposal<S> proposal, Manifest manifest, List<Path> signatureFiles) throws IOException {
    Contributions<S> signatures =
        new Contributions<>("signature", manifest.getParticipants(proposal.getSignerRole()));
    signatures.readSignatureFiles(
        signatureFiles,
        reader -> {
          int signerIndex =
              signatures.readHeader(reader, SIGNATURE_LABEL, hashProposal(proposal), "proposal");
          return Map.entry(signerIndex, proposal.decodeSignature(reader, manifest, signerIndex));
        });
    return proposal.buildEntry(signatures.requireAtLeast(proposal.countRequiredSigners(manifest)));
  }

  /** Reads a receipt, and verifies it against the replicas' keys. */
  public static Receipt readReceipt(Path file, Manifest manifest) throws IOException {
    Receipt receipt =
        ReceiptFiles.readReceipt(
            file,
            "a receipt from 'reissue submit' or 'postpone submit'",
            bytes -> Receipt.parseText(manifest.getLogIdentity(), bytes));
    receipt.verify(new CheckpointVerifier(manifest.getLogIdentity()));
    return receipt;
  }

  static ByteWriter startSignatureFile(Proposal<?> proposal, int signerIndex) {
    return new ByteWriter()
        .writeBytes(SIGNATURE_LABEL)
        .writeHash(hashProposal(proposal))
        .writeUint16(signerIndex);
  }

  private static Hash hashProposal(Proposal<?> proposal) {
    return Hash.compute(Json.encode(proposal));
  }
}
