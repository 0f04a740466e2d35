/** The state rules of docs/specification/election.md. A rejection's check is its rejection code. */
import { isValidSignature, SIGNATURE_BYTE_COUNT } from "../../protocol/checkpoint";
import {
  ByteReader,
  concatBytes,
  encodeLabel,
  encodeUint,
  requireCheck,
} from "../../protocol/encoding";
import { encodePoint } from "../../protocol/group";
import type { BlobReference } from "../board/blobs";
import type { Election, Role } from "../election";
import { sumPoints } from "../math/multiplication";
import type { LoggedBallot } from "../proofs/ballots";
import { BallotBox } from "./ballot-box";
import { Cascade } from "./cascade";
import { Ceremony } from "./ceremony";
import { Clock, readTime } from "./clock";
import type { InputList } from "./current-ballots";
import { Decryption } from "./decryption";
import { Schedule } from "./schedule";
import { type EntryLocation, readTrusteeEntry, type TrusteeEntry } from "./trustee-entry";

const ENTRY_TYPES = {
  tick: 0x00,
  rejoinNonce: 0x01,
  ballot: 0x10,
  reissue: 0x11,
  reschedule: 0x12,
  closeConfirmation: 0x13,
  embargoExtension: 0x14,
  revocation: 0x15,
  cancellation: 0x16,
};
/** Ready and Shuffle. */
const TYPES_WITH_VERSION_2 = [0x24, 0x25];
const BALLOT_BYTE_COUNT = 265;

export class ElectionState {
  readonly ballotBox: BallotBox;
  readonly ceremonies: Record<Role, Ceremony>;
  readonly cascade: Cascade;
  readonly storedBlobs: BlobReference[] = [];
  /** Ballots that have passed the state rules. The caller removes them and verifies their proofs. */
  readonly unverifiedBallots: LoggedBallot[] = [];
  /** Present once polls have opened. */
  electionKey?: Uint8Array;
  /** Present once the cascade has started. */
  inputList?: InputList;
  /** Present once the cascade is sealed and the embargo has ended. */
  decryption?: Decryption;
  outcome?: "certified" | "too_few_ballots" | "cancelled";
  private firstEntryHash?: string;
  readonly clock: Clock;
  readonly schedule: Schedule;

  constructor(
    readonly election: Election,
    roll: Uint8Array,
  ) {
    this.clock = new Clock(election.manifest.timeouts.maximum_tick_gap_ms);
    this.schedule = new Schedule(election, this.clock);
    this.ballotBox = new BallotBox(election, roll, this.clock);
    this.cascade = new Cascade(election, this.clock);
    this.ceremonies = {
      mixer: new Ceremony(election, election.committees.mixer, this.clock),
      replica: new Ceremony(election, election.committees.replica, this.clock),
    };
  }

  applyEntry(entry: Uint8Array, location: EntryLocation): void {
    const hadClosed = this.schedule.hasClosed;
    this.dispatchEntry(new ByteReader(entry), location);
    if (this.outcome === "cancelled") return;
    if (this.schedule.hasClosed && !hadClosed) this.closePolls();
    this.firstEntryHash ??= location.entryHash;
    this.cascade.advanceSchedule();
    if (!this.cascade.isSealed || !this.schedule.hasEmbargoEnded()) return;
    this.decryption ??= new Decryption(
      this.election,
      this.cascade.currentListHash!,
      this.ballotBox.currentBallots.count,
    );
    if (this.decryption.certifiedTotals) this.outcome = "certified";
  }

  private dispatchEntry(reader: ByteReader, location: EntryLocation): void {
    const type = reader.readUint(1);
    if (type === ENTRY_TYPES.tick) return this.applyTick(reader);
    requireCheck(
      this.firstEntryHash,
      "premature",
      `the first entry has type ${type}, expected a tick`,
    );
    if (type === ENTRY_TYPES.rejoinNonce) return this.verifyRejoinNonce(reader);
    const version = reader.readUint(1);
    requireCheck(
      version === 1 || (version === 2 && TYPES_WITH_VERSION_2.includes(type)),
      "encoding",
      `entry type ${type} has no format version ${version}`,
    );
    switch (type) {
      case ENTRY_TYPES.ballot:
        return this.applyBallot(reader, location);
      case ENTRY_TYPES.reissue:
        this.schedule.requireNotClosed();
        return this.ballotBox.applyReissue(reader);
      case ENTRY_TYPES.reschedule:
        return this.schedule.applyReschedule(reader);
      case ENTRY_TYPES.closeConfirmation:
        return this.schedule.applyCloseConfirmation(reader);
      case ENTRY_TYPES.embargoExtension:
        return this.schedule.applyEmbargoExtension(reader, this.areOrdersObsolete());
      case ENTRY_TYPES.revocation:
        this.requireCourtOrders(type);
        this.schedule.requireNotClosed();
        return this.ballotBox.applyRevocation(reader);
      case ENTRY_TYPES.cancellation:
        this.requireCourtOrders(type);
        this.schedule.applyCancellation(reader, this.areOrdersObsolete());
        this.outcome = "cancelled";
        return;
    }
    const entry = readTrusteeEntry(
      this.election,
      this.firstEntryHash,
      { type, version },
      reader,
      location,
    );
    this.applyTrusteeEntry(entry);
    this.storedBlobs.push(...entry.storedBlobs);
  }

  private requireCourtOrders(type: number): void {
    requireCheck(
      this.election.rules.hasCourtOrders,
      "encoding",
      `entry type ${type} is unknown in this manifest version`,
    );
  }

  /** Tells whether the election has an outcome, or a decryption share may have been released. */
  private areOrdersObsolete(): boolean {
    return Boolean(this.decryption ?? this.outcome);
  }

  private applyTick(reader: ByteReader): void {
    const tickTime = readTime(reader);
    reader.requireEnd();
    const addedUptime = this.clock.applyTick(tickTime);
    const { schedule } = this;
    if (this.outcome === "cancelled") return;
    if (schedule.hasClosed) return this.cascade.applyTick(addedUptime);
    const ceremonies = Object.values(this.ceremonies);
    schedule.applyTick(ceremonies.every(({ step }) => step === "confirmed"));
    if (schedule.hasOpened) {
      this.electionKey ??= encodePoint(
        sumPoints(ceremonies.map((ceremony) => ceremony.sumCommitments()[0]!)),
      );
    } else if (!schedule.hasClosed) {
      for (const ceremony of ceremonies) ceremony.applyTick();
    }
  }

  private closePolls(): void {
    const { currentBallots } = this.ballotBox;
    if (currentBallots.count < this.election.manifest.minimum_ballot_count) {
      this.outcome = "too_few_ballots";
    } else {
      this.inputList = currentBallots.createInputList();
      this.cascade.startMixing(this.inputList.hash, currentBallots.count);
    }
  }

  private verifyRejoinNonce(reader: ByteReader): void {
    const replicaIndex = reader.readUint(1);
    const message = concatBytes(
      encodeLabel("rejoin-nonce"),
      this.election.id,
      encodeUint(replicaIndex, 1),
      reader.readHash(),
    );
    const signature = reader.readBytes(SIGNATURE_BYTE_COUNT);
    reader.requireEnd();
    requireCheck(
      isValidSignature(this.election, { replicaIndex, signature }, message),
      "invalid_signature",
      `rejoin.signature: replica ${replicaIndex} has not signed the rejoin nonce`,
    );
  }

  private applyBallot(reader: ByteReader, location: EntryLocation): void {
    // A copy, because a view would carry its whole entry bundle to the verifying thread.
    const ballot = new Uint8Array(reader.readBytes(BALLOT_BYTE_COUNT));
    reader.requireEnd();
    this.schedule.requireOpen();
    this.ballotBox.applyBallot(ballot, location);
    this.unverifiedBallots.push({ logIndex: location.logIndex, ballot });
  }

  private applyTrusteeEntry(entry: TrusteeEntry): void {
    const isLateEvidence =
      this.outcome === "certified" &&
      (entry.type === "decryptionShare" || entry.type === "accusation");
    requireCheck(
      !this.outcome || isLateEvidence,
      "obsolete",
      `the election has the outcome ${this.outcome}`,
    );
    switch (entry.type) {
      case "deal":
        return this.getActiveCeremony(entry).applyDeal(entry);
      case "complaint":
        return this.getActiveCeremony(entry).applyComplaint(entry);
      case "confirmation":
        return this.getActiveCeremony(entry).applyConfirmation(entry);
      case "verifiableShare":
        return this.getActiveCeremony(entry).applyVerifiableShare(entry);
      case "commitment":
        return this.cascade.applyCommitment(entry, this.schedule.closingTime);
      case "ready":
        return this.cascade.applyReady(entry);
      case "shuffle":
        return this.cascade.applyShuffle(entry);
      case "overdue":
        return this.cascade.applyOverdue(entry);
      case "verdict":
        return this.cascade.applyVerdict(entry);
      default:
        requireCheck(this.decryption, "premature", "the cascade is not sealed, or is embargoed");
        return this.decryption.applyEntry(entry);
    }
  }

  private getActiveCeremony({ author }: TrusteeEntry): Ceremony {
    requireCheck(
      this.election.rules.isConfirmedKeyFinal || !this.schedule.hasOpened,
      "obsolete",
      "polls have opened",
    );
    return this.ceremonies[author.committee.role];
  }
}
