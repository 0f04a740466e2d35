package org.mixvote.testkit.history;

import static java.util.Map.entry;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.bouncycastle.math.ec.ECPoint;
import org.mixvote.testkit.history.format.Bytes;
import org.mixvote.testkit.history.format.Ciphertexts;
import org.mixvote.testkit.history.format.Entry;
import org.mixvote.testkit.history.format.EventFile;
import org.mixvote.testkit.history.format.Group;
import org.mixvote.testkit.history.format.Trustee;

/** Checks everything that one honest trustee sent, whether or not it reached the log. */
final class TrusteeChecker {
  private final Trustee trustee;
  private final Path directory;
  private final ElectionModel election;
  private final CascadeModel cascade;
  private final Violations violations;
  private final EarlySendChecker earlySends;
  private final Set<String> sentEntryIds = new HashSet<>();
  private final Map<String, String> outputIdsByInput = new LinkedHashMap<>();
  private final Map<String, String> replyIdsByInput = new HashMap<>();
  private final Map<Trustee, String> markerNamesByAuthor = new HashMap<>();

  TrusteeChecker(
      Trustee trustee, Path dataDirectory, ElectionModel election, Violations violations) {
    this.trustee = trustee;
    this.election = election;
    this.violations = violations;
    directory = dataDirectory.resolve(trustee.toString());
    cascade = election.cascade;
    earlySends = new EarlySendChecker(dataDirectory, cascade, violations);
  }

  void checkSends() throws IOException {
    Path file = directory.resolve("sent.jsonl");
    if (Files.exists(file)) {
      EventFile.readEvents(file, this::checkEvent);
    }
    for (Entry entry : election.entriesById.values()) {
      if (entry.hasAuthor() && entry.getAuthor().equals(trustee)) {
        violations.require(sentEntryIds.contains(entry.computeId()), Check.SEND_UNRECORDED, entry);
      }
    }
    violations.require(
        !cascade.excludedTrustees.contains(trustee), Check.HONEST_TRUSTEE_EXCLUDED, trustee);
    violations.require(!cascade.isOverruled(trustee), Check.HONEST_VERDICT_OVERRULED, trustee);
    if (outputIdsByInput.size() > 1) {
      checkFactors();
    }
  }

  private void checkEvent(JsonNode event) {
    int logSize = event.required("log_size").asInt();
    if (event.has("entry")) {
      Entry entry = Entry.fromEvent(event);
      sentEntryIds.add(entry.computeId());
      if (entry.getType() >= Entry.DECRYPTION_SHARE && entry.getType() <= Entry.AGGREGATE_SHARE) {
        checkDecryption(entry.openBody().readHash(), logSize);
      }
      if (entry.getType() == Entry.DECRYPTION_SHARE || entry.getType() == Entry.AGGREGATE_SHARE) {
        checkVerification(event);
      }
      return;
    }
    String inputHash = event.path("input_hash").asText();
    if (event.path("kind").asText().equals("slices")) {
      checkDecryption(inputHash, logSize);
      checkVerification(event);
      return;
    }
    String blobId = event.required("blob_id").asText();
    if (event.path("kind").asText().equals("blob_ahead")
        && !election.archive.rules.hasCommitments()) {
      // These secrets depend on the input, which therefore need not be leased or even logged.
      if (earlySends.checkSend(trustee, event)
          && event.required("purpose").asText().equals("shuffle_output")) {
        requireOneBlob(outputIdsByInput, inputHash, blobId);
      }
      return;
    }
    switch (event.required("purpose").asText()) {
      case "decryption_share" -> {
        checkDecryption(inputHash, logSize);
        checkVerification(event);
      }
      case "shuffle_output" -> checkShuffle(outputIdsByInput, inputHash, blobId, logSize);
      case "shuffle_reply" -> {
        // Each attempt at a Bayer-Groth proof draws new masks.
        if (election.archive.rules.hasCommitments()) {
          checkShuffle(replyIdsByInput, inputHash, blobId, logSize);
        } else {
          var _ = requireLease(inputHash, logSize);
        }
      }
      default -> {}
    }
  }

  private void checkDecryption(String listHash, int logSize) {
    String subject = trustee + " at log size " + logSize;
    violations.require(logSize >= cascade.sealLogSize, Check.DECRYPTION_BEFORE_SEAL, subject);
    violations.require(!election.cancelled, Check.DECRYPTION_OF_CANCELLED_ELECTION, subject);
    violations.require(
        logSize >= election.embargoEndLogSize, Check.DECRYPTION_UNDER_EMBARGO, subject);
    violations.require(
        listHash.equals(cascade.currentListHash), Check.DECRYPTION_OF_OTHER_LIST, subject);
  }

  /** Requires that the trustee's cache marked each accepted shuffle as valid at the send. */
  private void checkVerification(JsonNode event) {
    Set<String> markerNames = new HashSet<>();
    event.required("valid_shuffle_markers").forEach(name -> markerNames.add(name.asText()));
    for (Entry shuffle : cascade.listAcceptedShuffles()) {
      violations.require(
          markerNames.contains(
              markerNamesByAuthor.computeIfAbsent(
                  shuffle.getAuthor(), _ -> computeMarkerName(shuffle))),
          Check.DECRYPTION_BEFORE_VERIFICATION,
          trustee + " and " + shuffle);
    }
  }

  private String computeMarkerName(Entry shuffle) {
    Trustee author = shuffle.getAuthor();
    byte[] commitment = new byte[0];
    if (election.archive.rules.hasCommitments()) {
      commitment =
          Bytes.concatenate(
              election.findFirstEntry(Entry.COMMITMENT, author).computeLeafHash(),
              election.findFirstEntry(Entry.READY, author).openBody().skipBytes(2).readBytes(32));
    }
    byte[] hash =
        Bytes.computeHash(
            Bytes.encodeLabel("valid-shuffle-cache"),
            author.computeAuthorHash(election.archive.electionId),
            Group.encodePoints(List.of(election.computeElectionKey())),
            commitment,
            shuffle.computeLeafHash());
    return Bytes.toHex(hash) + ".valid";
  }

  private void checkShuffle(
      Map<String, String> blobIdsByInput, String inputHash, String blobId, int logSize) {
    if (requireLease(inputHash, logSize)) {
      requireOneBlob(blobIdsByInput, inputHash, blobId);
    }
  }

  private void requireOneBlob(Map<String, String> blobIdsByInput, String inputHash, String blobId) {
    violations.require(
        blobIdsByInput.computeIfAbsent(inputHash, _ -> blobId).equals(blobId),
        Check.SECOND_SHUFFLE,
        trustee + " with input " + inputHash);
  }

  private boolean requireLease(String inputHash, int logSize) {
    Integer leaseLogSize = cascade.leaseLogSizes.get(new CascadeModel.Lease(trustee, inputHash));
    return violations.require(
        leaseLogSize != null && leaseLogSize <= logSize,
        Check.SHUFFLE_SENT_BEFORE_LEASE,
        trustee + " with input " + inputHash);
  }

  /**
   * Judges the bytes sent, not their declared generation: under any permutation, the first points
   * of output and input differ in total by the sum of the factors times G.
   */
  private void checkFactors() throws IOException {
    Set<ECPoint> factorSums = new HashSet<>();
    for (Map.Entry<String, String> shuffle : outputIdsByInput.entrySet()) {
      byte[] output = Files.readAllBytes(directory.resolve("sent").resolve(shuffle.getValue()));
      Optional<Path> inputFile = earlySends.findInputFile(shuffle.getKey());
      Ciphertexts input =
          inputFile.isPresent()
              ? Ciphertexts.decode(Files.readAllBytes(inputFile.get()))
              : election.readList(shuffle.getKey());
      ECPoint factorSum =
          Group.sumPoints(Ciphertexts.decode(output).firstPoints())
              .subtract(Group.sumPoints(input.firstPoints()));
      violations.require(factorSums.add(factorSum), Check.FACTORS_REUSED, trustee);
    }
  }
}
