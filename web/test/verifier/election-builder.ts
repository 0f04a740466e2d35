import { encryptAnswers, signBallot } from "../../src/protocol/ballot";
import {
  computeHash,
  concatBytes,
  encodeLabel,
  encodeString,
  encodeUint,
} from "../../src/protocol/encoding";
import { encodeScalar, GENERATOR, reduceToScalar, SCALAR_FIELD } from "../../src/protocol/group";
import { proveKnowledge } from "../../src/protocol/schnorr";
import type { Trustee } from "../../src/verifier/election";
import { encodePrefix } from "../../src/verifier/proofs/key-generation";
import {
  BoardBuilder,
  type BoardOptions,
  deriveDecryptionKey,
  encodeList,
  encodePublicKey,
  signMessage,
  VOTER_SECRET,
} from "./board-builder";

const CONSTANT_TERM = 3n;
const EPHEMERAL_SECRET = 5n;
const PROOF_NONCE = 11n;

function encodeReduced(scalar: bigint): Uint8Array {
  return encodeScalar(SCALAR_FIELD.create(scalar));
}

/** Starts with the mixer's key confirmed. Indexes are of replicas, and polynomials are constant. */
export class ElectionBuilder extends BoardBuilder {
  private readonly deals = new Map<Trustee, { statement: Uint8Array; proofs: Uint8Array[] }>();

  constructor(options?: BoardOptions) {
    super(options);
    const mixer = this.election.committees.mixer.members[0]!;
    this.appendDeal(mixer, 0n);
    this.appendConfirmation(mixer, 1);
  }

  /** `shareError` is added to every share. */
  appendDeals(dealerIndexes: number[], shareError = 0n): void {
    for (const index of dealerIndexes) this.appendDeal(this.getReplica(index), shareError);
  }

  appendConfirmations(authorIndexes: number[], round: number): void {
    for (const index of authorIndexes) this.appendConfirmation(this.getReplica(index), round);
  }

  appendComplaint(authorIndex: number, dealerIndex: number): void {
    const author = this.getReplica(authorIndex);
    const dealer = this.getReplica(dealerIndex);
    const secret = deriveDecryptionKey(author.name);
    const context = this.hashForDealer(
      "complaint",
      dealer,
      encodeUint(authorIndex, 2),
      this.deals.get(dealer)!.statement,
    );
    const statement = [secret, EPHEMERAL_SECRET, secret * EPHEMERAL_SECRET].map(encodePublicKey);
    const commitments = [PROOF_NONCE, PROOF_NONCE * EPHEMERAL_SECRET].map(encodePublicKey);
    const challenge = reduceToScalar(
      computeHash(encodeLabel("chaum-pedersen"), context, ...statement, ...commitments),
    );
    const response = encodeReduced(PROOF_NONCE + challenge * secret);
    this.appendTrusteeEntry(
      0x21,
      author,
      encodeUint(dealerIndex, 2),
      statement[2]!,
      ...commitments,
      response,
    );
    this.deals.delete(dealer);
  }

  appendBallot(secret = VOTER_SECRET): void {
    const electionKey = GENERATOR.multiply(CONSTANT_TERM * BigInt(this.deals.size));
    const context = { election: this.election, electionKey };
    const credential = { rollIndex: 0, secret, publicKey: encodePublicKey(secret) };
    this.entries.push(signBallot(context, encryptAnswers(context, [0, 0]), credential).entry);
  }

  appendReissue(replacedSecret: bigint, partSecrets: bigint[]): void {
    const subject = [encodeUint(0, 4), encodePublicKey(replacedSecret)];
    const parts = partSecrets.map((secret, index) => {
      const key = encodePublicKey(secret);
      const message = concatBytes(
        encodeLabel("reissue"),
        this.election.id,
        encodeUint(index, 2),
        ...subject,
        key,
      );
      return concatBytes(
        key,
        proveKnowledge(computeHash(message), secret, key),
        signMessage(`registrar ${index}`, message),
      );
    });
    this.appendEntry(0x11, Uint8Array.of(1), ...subject, encodeList(parts));
  }

  /** Every registrar signs, unless `signerIndexes` names the registrar of each signature. */
  appendRevocation({
    secret = VOTER_SECRET,
    rollIndex = 0,
    reason = 0,
    signerIndexes = [0, 1],
  } = {}): void {
    const subject = [encodeUint(rollIndex, 4), encodePublicKey(secret), encodeUint(reason, 1)];
    const signatures = signerIndexes.map((index) =>
      signMessage(`registrar ${index}`, encodeLabel("revocation"), this.election.id, ...subject),
    );
    this.appendEntry(0x15, Uint8Array.of(1), ...subject, encodeList(signatures));
  }

  getReplica(index: number): Trustee {
    return this.election.committees.replica.members[index]!;
  }

  private hashForDealer(purpose: string, dealer: Trustee, ...parts: Uint8Array[]): Uint8Array {
    return computeHash(encodePrefix(purpose, this.election.id, dealer), ...parts);
  }

  private appendDeal(dealer: Trustee, shareError: bigint): void {
    const { threshold, members } = dealer.committee;
    const commitments = Array.from({ length: threshold }, (_, degree) =>
      encodePublicKey(degree === 0 ? CONSTANT_TERM : 0n),
    );
    const ephemeralKey = encodePublicKey(EPHEMERAL_SECRET);
    const shares = members.map(({ index, name }) => {
      const sharedKey = encodePublicKey(EPHEMERAL_SECRET * deriveDecryptionKey(name));
      const mask = this.hashForDealer(
        "share-mask",
        dealer,
        encodeUint(index, 2),
        ephemeralKey,
        sharedKey,
      );
      return encodeReduced(CONSTANT_TERM + shareError + reduceToScalar(mask));
    });
    const statement = concatBytes(encodeList(commitments), ephemeralKey, encodeList(shares));
    const proofs = [
      proveKnowledge(
        this.hashForDealer("constant-term", dealer, statement),
        CONSTANT_TERM,
        commitments[0]!,
      ),
      proveKnowledge(
        this.hashForDealer("ephemeral-key", dealer, statement),
        EPHEMERAL_SECRET,
        ephemeralKey,
      ),
    ];
    this.deals.set(dealer, { statement, proofs });
    this.appendTrusteeEntry(0x20, dealer, statement, ...proofs);
  }

  private appendConfirmation(author: Trustee, round: number): void {
    const { role, members } = author.committee;
    const deals = members.flatMap((member) => {
      const deal = this.deals.get(member);
      return deal ? [concatBytes(encodeUint(member.index, 2), deal.statement, ...deal.proofs)] : [];
    });
    const hash = computeHash(
      encodeLabel("dealer-set"),
      this.election.id,
      encodeString(role),
      encodeList(deals),
    );
    this.appendTrusteeEntry(0x22, author, encodeUint(round, 2), hash);
  }
}
