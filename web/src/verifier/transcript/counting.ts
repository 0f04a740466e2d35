/** Verifies the decryption of the sealed list, and recomputes the totals. */
import { isDeepStrictEqual } from "node:util";
import { concatBytes, hex } from "../../protocol/encoding";
import { decodeAnswers } from "../../protocol/answers";
import { encodePoint, POINT_BYTE_COUNT } from "../../protocol/group";
import type { Election } from "../../protocol/manifest";
import { readBlob } from "../board/blobs";
import type { Trustee } from "../election";
import { EntryError, formatTrustees } from "../failure";
import type { AuthoredProof } from "../proofs/decryption";
import { evaluateCommitments } from "../proofs/key-generation";
import type { Decryption } from "../state/decryption";
import type { ElectionState } from "../state/election-state";
import type { Totals } from "../state/trustee-entry";
import { mapConcurrently } from "../threads/pipeline";
import { createMisconductList, type TranscriptContext } from "./context";
import { readList } from "./mixing";

interface CountingContext extends TranscriptContext {
  decryption: Decryption;
  sealedList: Uint8Array;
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

function extractShard({ decryption, sealedList }: CountingContext, shardIndex: number): Uint8Array {
  const start = decryption.getShardStart(shardIndex) * POINT_BYTE_COUNT;
  const end = decryption.getShardStart(shardIndex + 1) * POINT_BYTE_COUNT;
  const secondPoints = sealedList.subarray(sealedList.length / 2);
  return concatBytes(sealedList.subarray(start, end), secondPoints.subarray(start, end));
}

async function evaluateAccusations(context: CountingContext): Promise<void> {
  const { source, runner, decryption, reportMisconduct } = context;
  const results = mapConcurrently(decryption.accusations, runner.threadCount, async (accusation) =>
    runner.runTask("decryptionShare", {
      ...attachAuthor(context, accusation.accused, accusation.shareProof),
      ciphertexts: extractShard(context, accusation.shardIndex),
      share: await readBlob(source, accusation.share),
    }),
  );
  for await (const [accusation, failure] of results) {
    const { accused, shareLogIndex, shardIndex } = accusation;
    const detail = `shard ${shardIndex} of the share of ${accused.name} is valid`;
    if (failure) reportMisconduct({ author: accused, logIndex: shareLogIndex }, failure);
    else reportMisconduct(accusation, { check: "accusation.false", detail });
  }
}

/** Returns the proven plaintexts by shard index. */
async function verifyPlaintexts(context: CountingContext): Promise<Map<number, Uint8Array>> {
  const { source, runner, decryption, reportMisconduct } = context;
  const { mixer, replica } = context.state.election.committees;
  const results = mapConcurrently(decryption.claims, runner.threadCount, async (claim) => {
    const plaintexts = await readBlob(source, claim.entry.plaintexts);
    const verdict = await runner.runTask("plaintexts", {
      ciphertexts: extractShard(context, claim.entry.shardIndex),
      plaintexts,
      claimHash: hex.decode(claim.entry.entryHash),
      aggregateShares: claim.aggregateShares.map(({ author, proof }) =>
        attachAuthor(context, author, proof),
      ),
      thresholds: { mixer: mixer.threshold, replica: replica.threshold },
    });
    return { ...verdict, plaintexts };
  });
  const provenShards = new Map<number, Uint8Array>();
  const provenBlobIds = new Map<number, string>();
  let doneCount = 0;
  for await (const [{ entry, aggregateShares }, verdict] of results) {
    if (verdict.failure) reportMisconduct(entry, verdict.failure);
    if (verdict.isProven) {
      provenShards.set(entry.shardIndex, verdict.plaintexts);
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

function countAnswers(election: Election, plaintexts: Uint8Array): Totals {
  const { questions } = election.manifest;
  const counts = questions.map(({ choices }) => [0, ...choices.map(() => 0)]);
  let invalidCount = 0;
  for (let offset = 0; offset < plaintexts.length; offset += POINT_BYTE_COUNT) {
    const answers = decodeAnswers(election, plaintexts.subarray(offset, offset + POINT_BYTE_COUNT));
    if (answers) answers.forEach((answer, index) => counts[index]![answer]!++);
    else invalidCount++;
  }
  return {
    ballotCount: plaintexts.length / POINT_BYTE_COUNT,
    invalidCount,
    questions: counts.map(([blankTotal, ...choiceTotals]) => ({
      choiceTotals,
      blankTotal: blankTotal!,
    })),
  };
}

function listTotals({ manifest }: Election, totals: Totals): Map<string, number> {
  const counts = new Map([["invalid", totals.invalidCount]]);
  for (const [questionIndex, { id, choices }] of manifest.questions.entries()) {
    const { choiceTotals, blankTotal } = totals.questions[questionIndex]!;
    for (const [index, choice] of choices.entries()) {
      counts.set(`for ${choice.id} in question ${id}`, choiceTotals[index]!);
    }
    counts.set(`blank in question ${id}`, blankTotal);
  }
  return counts;
}

function describeDifferences(election: Election, posted: Totals, proven: Totals): string {
  const postedCounts = listTotals(election, posted);
  const differences = [...listTotals(election, proven)]
    .filter(([name, count]) => count !== postedCounts.get(name))
    .map(([name, count]) => `${count} ${name}, not ${postedCounts.get(name)}`);
  return `the plaintexts give ${differences.join("; ")}`;
}

/** Reports the false entries after the seal. Totals are judged once every shard is proven. */
export async function checkDecryption(transcript: TranscriptContext, decryption: Decryption) {
  const { election } = transcript.state;
  const context = {
    ...transcript,
    decryption,
    sealedList: await readList(transcript, transcript.state.cascade.currentListHash!),
    verificationKeys: computeVerificationKeys(transcript.state),
  };
  await evaluateAccusations(context);
  const shards = await verifyPlaintexts(context);
  const shardIndexes = [...Array(decryption.shardCount).keys()];
  const unprovenIndexes = shardIndexes.filter((index) => !shards.has(index));
  if (unprovenIndexes.length > 0) return { unprovenIndexes };
  const totals = countAnswers(election, concatBytes(...shards.values()));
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
