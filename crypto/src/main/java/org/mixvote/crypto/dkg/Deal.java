package org.mixvote.crypto.dkg;

import static org.mixvote.crypto.dkg.DkgParameters.MAXIMUM_MEMBER_COUNT;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.schnorr.Challenge;
import org.mixvote.crypto.schnorr.SchnorrProof;
import org.mixvote.crypto.secret.SecretSeed;
import org.mixvote.math.Point;
import org.mixvote.math.Scalar;

/**
 * One dealer's contribution to a Pedersen distributed key generation.
 *
 * @param commitments each coefficient of the dealer's polynomial times G, constant term first
 * @param ephemeralKey the Diffie-Hellman key under which the shares are encrypted
 * @param encryptedShares each member's share plus its mask, by member index
 * @param constantTermProof prevents a contribution that cancels those of other dealers
 * @param ephemeralKeyProof prevents a complaint from disclosing a share of another dealer
 */
public record Deal(
    List<Point> commitments,
    Point ephemeralKey,
    List<Scalar> encryptedShares,
    SchnorrProof constantTermProof,
    SchnorrProof ephemeralKeyProof) {
  private static final String CONSTANT_TERM = "constant-term";
  private static final String EPHEMERAL_KEY = "ephemeral-key";

  public Deal {
    commitments = List.copyOf(commitments);
    encryptedShares = List.copyOf(encryptedShares);
  }

  /** Derives a deal from {@code seed}; equal arguments give equal bytes. */
  public static Deal create(DkgParameters parameters, int dealerIndex, SecretSeed seed) {
    SecretSeed dealSeed = deriveDealSeed(parameters, dealerIndex, seed);
    List<Scalar> coefficients = deriveCoefficients(parameters, dealSeed);
    List<Scalar> shares =
        IntStream.range(0, parameters.getMemberCount())
            .mapToObj(memberIndex -> Polynomials.evaluateShare(coefficients, memberIndex))
            .toList();
    return fromSecrets(
        parameters, dealerIndex, coefficients, shares, dealSeed.deriveScalar("dkg/ephemeral-key"));
  }

  /** Encrypts again the share of {@code memberIndex} in the deal that {@link #create} derives. */
  public static VerifiableShare createVerifiableShare(
      DkgParameters parameters, int dealerIndex, int memberIndex, SecretSeed seed) {
    SecretSeed dealSeed = deriveDealSeed(parameters, dealerIndex, seed);
    Scalar share = Polynomials.evaluateShare(deriveCoefficients(parameters, dealSeed), memberIndex);
    return VerifiableShare.create(parameters, dealerIndex, memberIndex, share, dealSeed);
  }

  /** Commits to {@code coefficients}, encrypts {@code shares} and proves both secrets. */
  public static Deal fromSecrets(
      DkgParameters parameters,
      int dealerIndex,
      List<Scalar> coefficients,
      List<Scalar> shares,
      Scalar ephemeralSecret) {
    List<Point> commitments = coefficients.stream().map(Point::multiplyGenerator).toList();
    Point ephemeralKey = Point.multiplyGenerator(ephemeralSecret);
    List<Scalar> encryptedShares = new ArrayList<>();
    for (int memberIndex = 0; memberIndex < shares.size(); memberIndex++) {
      Point sharedKey = parameters.encryptionKeys().get(memberIndex).multiply(ephemeralSecret);
      Scalar mask = deriveMask(parameters, dealerIndex, memberIndex, ephemeralKey, sharedKey);
      encryptedShares.add(shares.get(memberIndex).add(mask));
    }
    byte[] statement = encodeStatement(commitments, ephemeralKey, encryptedShares);
    return new Deal(
        commitments,
        ephemeralKey,
        encryptedShares,
        SchnorrProof.prove(
            hashContext(parameters, CONSTANT_TERM, dealerIndex, statement),
            coefficients.getFirst()),
        SchnorrProof.prove(
            hashContext(parameters, EPHEMERAL_KEY, dealerIndex, statement), ephemeralSecret));
  }

  /** Checks all that is public. Only its recipient can check a share: see {@link Complaint}. */
  public void verify(DkgParameters parameters, int dealerIndex) {
    String dealer = "the deal of " + parameters.committeeName() + " " + dealerIndex;
    if (commitments.size() != parameters.threshold()) {
      throw new VerificationException(
          "dkg.commitment_count",
          "%s has %s commitments, expected %s"
              .formatted(dealer, commitments.size(), parameters.threshold()));
    }
    if (encryptedShares.size() != parameters.getMemberCount()) {
      throw new VerificationException(
          "dkg.share_count",
          "%s has %s shares, expected %s"
              .formatted(dealer, encryptedShares.size(), parameters.getMemberCount()));
    }
    if (commitments.getFirst().isIdentity() || ephemeralKey.isIdentity()) {
      throw new VerificationException(
          "dkg.identity", dealer + " has the identity as its constant term or ephemeral key");
    }
    byte[] statement = encodeStatement(commitments, ephemeralKey, encryptedShares);
    constantTermProof.verify(
        "dkg.constant_term_proof",
        hashContext(parameters, CONSTANT_TERM, dealerIndex, statement),
        commitments.getFirst());
    ephemeralKeyProof.verify(
        "dkg.ephemeral_key_proof",
        hashContext(parameters, EPHEMERAL_KEY, dealerIndex, statement),
        ephemeralKey);
  }

  public void encode(ByteWriter writer) {
    writer.writeBytes(encodeStatement());
    constantTermProof.encode(writer);
    ephemeralKeyProof.encode(writer);
  }

  public static Deal decode(ByteReader reader) {
    return new Deal(
        reader.readList(MAXIMUM_MEMBER_COUNT, Point::decode),
        Point.decode(reader),
        reader.readList(MAXIMUM_MEMBER_COUNT, Scalar::decode),
        SchnorrProof.decode(reader),
        SchnorrProof.decode(reader));
  }

  /** Decrypts a member's share with {@code sharedKey}, its decryption key times ephemeralKey. */
  Scalar decryptShare(DkgParameters parameters, int dealerIndex, int memberIndex, Point sharedKey) {
    return encryptedShares
        .get(memberIndex)
        .subtract(deriveMask(parameters, dealerIndex, memberIndex, ephemeralKey, sharedKey));
  }

  boolean isShareValid(int memberIndex, Scalar share) {
    return Point.multiplyGenerator(share)
        .equals(Polynomials.evaluateCommitments(commitments, memberIndex));
  }

  byte[] encodeStatement() {
    return encodeStatement(commitments, ephemeralKey, encryptedShares);
  }

  private static byte[] encodeStatement(
      List<Point> commitments, Point ephemeralKey, List<Scalar> encryptedShares) {
    ByteWriter writer = new ByteWriter();
    writer.writeList(commitments, (output, commitment) -> commitment.encode(output));
    ephemeralKey.encode(writer);
    return writer.writeList(encryptedShares, (output, share) -> share.encode(output)).toBytes();
  }

  private static SecretSeed deriveDealSeed(
      DkgParameters parameters, int dealerIndex, SecretSeed seed) {
    return seed.deriveSeed("dkg/deal", parameters.startTranscript("deal", dealerIndex).toBytes());
  }

  private static List<Scalar> deriveCoefficients(DkgParameters parameters, SecretSeed dealSeed) {
    return IntStream.range(0, parameters.threshold())
        .mapToObj(degree -> new ByteWriter().writeUint16(degree).toBytes())
        .map(degree -> dealSeed.deriveScalar("dkg/coefficient", degree))
        .toList();
  }

  private static Hash hashContext(
      DkgParameters parameters, String purpose, int dealerIndex, byte[] statement) {
    return parameters.startTranscript(purpose, dealerIndex).writeBytes(statement).toHash();
  }

  private static Scalar deriveMask(
      DkgParameters parameters,
      int dealerIndex,
      int memberIndex,
      Point ephemeralKey,
      Point sharedKey) {
    return Challenge.compute(
        parameters
            .startTranscript("share-mask", dealerIndex)
            .writeUint16(memberIndex)
            .writeBytes(ephemeralKey.toBytes())
            .writeBytes(sharedKey.toBytes()));
  }
}
