package org.mixvote.election.state.count;

import static org.mixvote.election.state.rejection.RejectedEntryException.rejectIf;
import static org.mixvote.election.state.rejection.RejectionCode.DUPLICATE;
import static org.mixvote.election.state.rejection.RejectionCode.INVALID_CONTENT;
import static org.mixvote.election.state.rejection.RejectionCode.PREMATURE;
import static org.mixvote.election.state.rejection.RejectionCode.UNAUTHORIZED;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.mixvote.common.Hash;
import org.mixvote.election.entry.AccusationMessage;
import org.mixvote.election.entry.AggregateShareMessage;
import org.mixvote.election.entry.DecryptionShareMessage;
import org.mixvote.election.entry.Logged;
import org.mixvote.election.entry.PlaintextsMessage;
import org.mixvote.election.entry.ResultMessage;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.result.Tally;
import org.mixvote.election.state.collection.ImmutableCollections;
import org.mixvote.tlog.blob.BlobReference;

/**
 * The entries that follow the seal, in log order. None of them is known to be true yet: whoever
 * computes the tally verifies them.
 */
public record Count(
    List<Logged<DecryptionShareMessage>> shares,
    List<PlaintextClaim> claims,
    List<Logged<AccusationMessage>> accusations,
    List<Logged<ResultMessage>> results,
    Optional<Tally> certifiedTally) {
  public static final Count INITIAL =
      new Count(List.of(), List.of(), List.of(), List.of(), Optional.empty());

  public Optional<Logged<DecryptionShareMessage>> findShare(TrusteeId trustee) {
    return Logged.findByAuthor(shares, trustee);
  }

  public boolean hasResult(TrusteeId replica) {
    return Logged.findByAuthor(results, replica).isPresent();
  }

  public List<PlaintextClaim> getClaims(int shardIndex) {
    return claims.stream().filter(claim -> claim.getShardIndex() == shardIndex).toList();
  }

  private boolean hasClaim(TrusteeId replica, int shardIndex) {
    return getClaims(shardIndex).stream().anyMatch(claim -> claim.entry().author().equals(replica));
  }

  /** Tells whether each committee has logged at least its threshold of decryption shares. */
  public boolean hasShareThresholds(Manifest manifest) {
    return hasThresholds(shares, manifest);
  }

  /** Tells whether enough decryption shares are logged for the rules to admit plaintexts. */
  public boolean admitsPlaintexts(Manifest manifest) {
    return !manifest.getRules().requiresLoggedShares() || hasShareThresholds(manifest);
  }

  /**
   * Tells whether every shard has plaintexts with each committee's threshold of aggregate shares.
   */
  public boolean admitsResults(Manifest manifest, int shardCount) {
    return claims.stream()
            .filter(claim -> hasThresholds(claim.shares(), manifest))
            .map(PlaintextClaim::getShardIndex)
            .distinct()
            .count()
        == shardCount;
  }

  public Count withShare(Logged<DecryptionShareMessage> share) {
    rejectIf(
        findShare(share.author()).isPresent(),
        DUPLICATE,
        () -> share.author() + " has already posted a decryption share");
    return new Count(
        ImmutableCollections.appendElement(shares, share),
        claims,
        accusations,
        results,
        certifiedTally);
  }

  public Count withPlaintexts(Logged<PlaintextsMessage> entry, Manifest manifest) {
    TrusteeId author = entry.author();
    int shardIndex = entry.message().shardIndex();
    rejectIf(author.isMixer(), UNAUTHORIZED, () -> author + " may not post plaintexts");
    rejectIf(
        hasClaim(author, shardIndex),
        DUPLICATE,
        () -> author + " has already posted plaintexts of shard " + shardIndex);
    rejectIf(
        !admitsPlaintexts(manifest),
        PREMATURE,
        () -> "a committee has logged fewer decryption shares than its threshold");
    PlaintextClaim claim = new PlaintextClaim(entry, List.of());
    return new Count(
        shares,
        ImmutableCollections.appendElement(claims, claim),
        accusations,
        results,
        certifiedTally);
  }

  public Count withAggregateShare(Logged<AggregateShareMessage> share) {
    Hash claimHash = share.message().claimHash();
    Predicate<PlaintextClaim> isNamed = claim -> claim.entry().entryHash().equals(claimHash);
    rejectIf(
        claims.stream().noneMatch(isNamed),
        PREMATURE,
        () -> "no logged plaintexts have the entry hash " + claimHash);
    List<PlaintextClaim> nextClaims =
        claims.stream().map(claim -> isNamed.test(claim) ? claim.withShare(share) : claim).toList();
    return new Count(shares, nextClaims, accusations, results, certifiedTally);
  }

  public Count withAccusation(Logged<AccusationMessage> entry) {
    TrusteeId author = entry.author();
    AccusationMessage message = entry.message();
    TrusteeId accused = message.accused();
    rejectIf(author.isMixer(), UNAUTHORIZED, () -> author + " may not post an accusation");
    rejectIf(
        accusations.stream()
            .anyMatch(
                other ->
                    other.author().equals(author) && other.message().accused().equals(accused)),
        DUPLICATE,
        () -> author + " has already accused " + accused);
    Optional<Logged<DecryptionShareMessage>> share = findShare(accused);
    rejectIf(share.isEmpty(), PREMATURE, () -> accused + " has posted no decryption share");
    BlobReference signedPoints =
        share.orElseThrow().message().shards().get(message.shardIndex()).points();
    rejectIf(
        !message.points().reference().equals(signedPoints),
        INVALID_CONTENT,
        () ->
            "the accusation names %s, but %s signed %s"
                .formatted(message.points().reference(), accused, signedPoints));
    return new Count(
        shares,
        claims,
        ImmutableCollections.appendElement(accusations, entry),
        results,
        certifiedTally);
  }

  public Count withResult(
      Logged<ResultMessage> result, Manifest manifest, int ballotCount, int shardCount) {
    TrusteeId author = result.author();
    Tally tally = result.message().tally();
    rejectIf(author.isMixer(), UNAUTHORIZED, () -> author + " may not post a result");
    rejectIf(hasResult(author), DUPLICATE, () -> author + " has already posted a result");
    rejectIf(
        tally.countedBallotCount() != ballotCount || !tally.isConsistentWith(manifest),
        INVALID_CONTENT,
        () ->
            "the tally of %s does not count %s ballots in each of the manifest's questions"
                .formatted(author, ballotCount));
    rejectIf(
        !admitsResults(manifest, shardCount),
        PREMATURE,
        () -> "a shard has no plaintexts with each committee's threshold of aggregate shares");
    List<Logged<ResultMessage>> nextResults = ImmutableCollections.appendElement(results, result);
    long equalCount =
        nextResults.stream().filter(other -> other.message().tally().equals(tally)).count();
    boolean isCertified = equalCount >= manifest.getLogIdentity().getQuorumSize();
    return new Count(
        shares,
        claims,
        accusations,
        nextResults,
        isCertified ? Optional.of(tally) : Optional.empty());
  }

  private static boolean hasThresholds(List<? extends Logged<?>> entries, Manifest manifest) {
    return Stream.of(Role.MIXER, Role.REPLICA)
        .allMatch(
            role ->
                entries.stream().filter(entry -> entry.author().role() == role).count()
                    >= manifest.getCommittee(role).threshold());
  }
}
