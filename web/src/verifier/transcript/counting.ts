/** Verifies the decryption of the sealed list, and recomputes the totals. */
import { createHash } from "node:crypto";
import { isDeepStrictEqual } from "node:util";
import { hex } from "../../protocol/encoding";
import { encodePoint } from "../../protocol/group";
import {
  type CiphertextLists,
  readSegments,
  type RecordList,
  sliceRecords,
  splitCiphertexts,
} from "../board/records";
import type { Trustee } from "../election";
import { EntryError, formatTrustees } from "../failure";
import { type AuthoredProof, checkDecryptionShare, checkPlaintexts } from "../proofs/decryption";
import { evaluateCommitments } from "../proofs/key-generation";
import type { Decryption } from "../state/decryption";
import type { ElectionState } from "../state/election-state";
import type { Totals } from "../state/trustee-entry";
import { mapConcurrently } from "../threads/pipeline";
import { computeListConcurrency, sumWeightedPoints } from "../threads/segments";
import { SEGMENT_LENGTH } from "../threads/tasks";
import { createMisconductList, type TranscriptContext } from "./context";
import { openList } from "./mixing";
import { computeTotals, describeDifferences } from "./totals";

interface CountingContext extends TranscriptContext {
  decryption: Decryption;
  sealedList: RecordList;
  verificationKeys: Map<Trustee, Uint8Array>;
}

function computeVerificationKeys({
  election,
  ceremonies,
}: ElectionState): Map<Trustee, Uint8Array> {
  const keys = new Map<Trustee, Uint8Array>();
  for (const { role, members } of Object.values(election.committees)) {
    const commitments = ceremonies[role].sumCommitments();
    for (const member of members) {
      keys.set(member, encodePoint(evaluateCommitments(commitments, member.index)));
    }
  }
  return keys;
}

function attachAuthor(context: CountingContext, author: Trustee, proof: Uint8Array): AuthoredProof {
  const { committee, index, authorHash } = author;
  const verificationKey = context.verificationKeys.get(author)!;
  return { role: committee.role, index, authorHash, verificationKey, proof };
}

function selectShard(
  { decryption, sealedList }: CountingContext,
  shardIndex: number,
): CiphertextLists {
  const startIndex = decryption.getShardStart(shardIndex);
  const endIndex = decryption.getShardStart(shardIndex + 1);
  const [first, second] = splitCiphertexts(sealedList);
  return [sliceRecords(first, startIndex, endIndex), sliceRecords(second, startIndex, endIndex)];
}

async function hashRecords(...lists: RecordList[]): Promise<Uint8Array> {
  const hash = createHash("sha256");
  for (const list of lists) {
    for await (const { records } of readSegments(list, SEGMENT_LENGTH)) hash.update(records);
  }
  return hash.digest();
}

async function evaluateAccusations(context: CountingContext): Promise<void> {
  const { blobs, runner, decryption, reportMisconduct } = context;
  for (const accusation of decryption.accusations) {
    const { accused, shareLogIndex, shardIndex } = accusation;
    const [first, second] = selectShard(context, shardIndex);
    const share = await blobs.openBlob(accusation.share);
    const failure = await checkDecryptionShare({
      ...attachAuthor(context, accused, accusation.shareProof),
      sumFirstPoints: (seed) => sumWeightedPoints(runner, first, seed),
      sumShare: (seed) => sumWeightedPoints(runner, share, seed),
      listHash: await hashRecords(first, second),
      shareHash: await hashRecords(share),
    });
    const detail = `shard ${shardIndex} of the share of ${accused.name} is valid`;
    if (failure) reportMisconduct({ author: accused, logIndex: shareLogIndex }, failure);
    else reportMisconduct(accusation, { check: "accusation.false", detail });
  }
}

async function checkClaim(
  context: CountingContext,
  { entry, aggregateShares }: Decryption["claims"][number],
) {
  const { blobs, runner } = context;
  const { mixer, replica } = context.state.election.committees;
  const [first, second] = selectShard(context, entry.shardIndex);
  const plaintexts = await blobs.openBlob(entry.plaintexts);
  const verdict = await checkPlaintexts({
    sumFirstPoints: (seed) => sumWeightedPoints(runner, first, seed),
    sumSecondPoints: (seed) => sumWeightedPoints(runner, second, seed),
    sumPlaintexts: (seed) => sumWeightedPoints(runner, plaintexts, seed),
    claimHash: hex.decode(entry.entryHash),
    aggregateShares: aggregateShares.map(({ author, proof }) =>
      attachAuthor(context, author, proof),
    ),
    thresholds: { mixer: mixer.threshold, replica: replica.threshold },
  });
  return { plaintexts, verdict };
}

/** Returns the proven plaintexts by shard index. */
async function verifyPlaintexts(context: CountingContext): Promise<Map<number, RecordList>> {
  const { runner, decryption, reportMisconduct } = context;
  const provenShards = new Map<number, RecordList>();
  const provenBlobIds = new Map<number, string>();
  const results = mapConcurrently(
    decryption.claims,
    computeListConcurrency(runner, decryption.getShardStart(1)),
    (claim) => checkClaim(context, claim),
  );
  let doneCount = 0;
  for await (const [{ entry, aggregateShares }, { plaintexts, verdict }] of results) {
    if (verdict.failure) reportMisconduct(entry, verdict.failure);
    if (verdict.isProven) {
      provenShards.set(entry.shardIndex, plaintexts);
      provenBlobIds.set(entry.shardIndex, entry.plaintexts.id);
    }
    for (const [index, failure] of verdict.shareFailures.entries()) {
      if (failure) reportMisconduct(aggregateShares[index]!, failure);
    }
    context.reportProgress("plaintexts", ++doneCount, decryption.claims.length);
  }
  // Points have one encoding, so equal plaintexts have one blob id. A refuted entry keeps its finding.
  for (const { entry } of decryption.claims) {
    const provenId = provenBlobIds.get(entry.shardIndex);
    if (provenId !== undefined && provenId !== entry.plaintexts.id) {
      const detail = `the plaintexts differ from the proven ones of shard ${entry.shardIndex}`;
      reportMisconduct(entry, { check: "plaintexts.mismatch", detail });
    }
  }
  return provenShards;
}

/** Reports the false entries after the seal. Totals are judged once every shard is proven. */
export async function checkDecryption(transcript: TranscriptContext, decryption: Decryption) {
  const { election } = transcript.state;
  const context = {
    ...transcript,
    decryption,
    sealedList: await openList(transcript, transcript.state.cascade.currentListHash!),
    verificationKeys: computeVerificationKeys(transcript.state),
  };
  await evaluateAccusations(context);
  const shards = await verifyPlaintexts(context);
  const shardIndexes = [...Array(decryption.shardCount).keys()];
  const unprovenIndexes = shardIndexes.filter((index) => !shards.has(index));
  if (unprovenIndexes.length > 0) return { unprovenIndexes };
  const totals = await computeTotals(transcript.runner, election, [...shards.values()]);
  for (const result of decryption.results) {
    if (isDeepStrictEqual(result.totals, totals)) continue;
    transcript.reportMisconduct(result, {
      check: "result.tally",
      detail: describeDifferences(election, result.totals, totals),
    });
  }
  return { unprovenIndexes, totals };
}

export async function verifyCounting(
  transcript: TranscriptContext,
  decryption: Decryption,
): Promise<Totals> {
  const { election } = transcript.state;
  const { certifiedTotals, results } = decryption;
  const { misconduct, reportMisconduct } = createMisconductList();
  const createFailure = (check: string, reason: string) => {
    const certifying = results.filter(({ totals }) => isDeepStrictEqual(totals, certifiedTotals));
    const signers = formatTrustees(certifying.map(({ author }) => author));
    const last = certifying.at(-1)!;
    const detail = `${signers} certified a result at log entry ${last.logIndex}, but ${reason}`;
    return new EntryError(check, detail, { ...last, author: last.author.name }, misconduct);
  };
  const { unprovenIndexes, totals } = await checkDecryption(
    { ...transcript, reportMisconduct },
    decryption,
  );
  if (!totals) {
    throw createFailure(
      "result.plaintexts",
      `the shards [${unprovenIndexes.join(", ")}] have no proven plaintexts`,
    );
  }
  if (!isDeepStrictEqual(certifiedTotals, totals)) {
    throw createFailure("result.tally", describeDifferences(election, certifiedTotals!, totals));
  }
  for (const item of misconduct) transcript.reportMisconduct(item, item);
  return totals;
}
