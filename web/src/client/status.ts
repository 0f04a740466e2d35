/** The replicas' unsigned status documents (docs/http-api.md), for display only. */
import * as schema from "valibot";
import { hex, requireCheck } from "../protocol/encoding";
import type { Election } from "../protocol/manifest";
import { parseJson } from "./http";

const MAXIMUM_DATE_MS = 8.64e15;
const PHASES = [
  "key_ceremony",
  "awaiting_opening",
  "voting",
  "suspended",
  "mixing",
  "embargoed",
  "decryption",
  "finished",
] as const;

const integer = schema.pipe(
  schema.number(),
  schema.integer(),
  schema.minValue(0),
  schema.maxValue(MAXIMUM_DATE_MS),
);
/** A node must not be able to publish free text through its alarm. */
const checkName = schema.fallback(schema.pipe(schema.string(), schema.regex(/^[\w.]{1,40}$/)), "?");
const role = schema.picklist(["mixer", "replica"]);
const node = schema.object({ role, index: integer });
/** An id can be any text, whereas `schema.record` drops keys such as "prototype". */
function defineIdRecord<T>(value: schema.GenericSchema<unknown, T>) {
  return schema.pipe(
    schema.custom<object>((input) => typeof input === "object" && input !== null),
    schema.transform((input) => Object.entries(input)),
    schema.array(schema.tuple([schema.string(), value])),
    schema.transform((entries): Record<string, T> => Object.fromEntries(entries)),
  );
}

const statusSchema = schema.object({
  format_version: schema.literal(1),
  election_id: schema.string(),
  phase: schema.picklist(PHASES),
  board_time_ms: integer,
  open_time_ms: integer,
  close_time_ms: integer,
  replica: schema.object({
    index: integer,
    availability: schema.picklist(["ready", "rejoining", "no_recent_tick"]),
    log_size: integer,
  }),
  turnout: schema.object({
    voter_count: integer,
    history: schema.array(schema.object({ time_ms: integer, voter_count: integer })),
  }),
  trustees: schema.array(
    schema.object({
      node,
      commitment: schema.string(),
      cascade: schema.picklist([
        "none",
        "absent",
        "ready",
        "leased",
        "under_review",
        "accepted",
        "excluded",
        "out_of_attempts",
      ]),
    }),
  ),
  cascade: schema.array(
    schema.object({
      node,
      start_time_ms: integer,
      end_time_ms: schema.nullish(integer),
      outcome: schema.picklist(["leased", "expired", "voided", "pending", "accepted", "rejected"]),
      evidence: schema.nullish(schema.string()),
    }),
  ),
  waiting: schema.object({
    nodes: schema.array(node),
    since_time_ms: integer,
    next_step: schema.string(),
  }),
  health: schema.object({
    nodes: schema.array(
      schema.object({
        node,
        state: schema.picklist(["ready", "not_ready", "unreachable", "other_election"]),
        alarm: schema.nullish(checkName),
      }),
    ),
    margins: schema.array(
      schema.object({
        threshold: schema.picklist(["voting", "ceremony", "shuffle", "decryption"]),
        role,
        available_count: integer,
        required_count: integer,
        member_count: integer,
      }),
    ),
  }),
  result: schema.nullish(
    schema.object({
      outcome: schema.picklist(["certified", "too_few_ballots"]),
      counted_ballot_count: integer,
      invalid_ballot_count: integer,
      tally: defineIdRecord(schema.object({ choices: defineIdRecord(integer), blank: integer })),
    }),
  ),
});

export type Status = schema.InferOutput<typeof statusSchema>;
export type TrusteeId = schema.InferOutput<typeof node>;

export function decodeStatus(election: Election, body: Uint8Array): Status {
  const status = schema.parse(statusSchema, parseJson(body));
  requireCheck(
    status.election_id === hex.encode(election.id),
    "status.election",
    "the status is of another election",
  );
  return status;
}

/** A finished election needs no running board. */
export function isAvailable({ phase, replica }: Status): boolean {
  return phase === "finished" || replica.availability === "ready";
}

export function hasClosed({ phase }: Status): boolean {
  return PHASES.indexOf(phase) >= PHASES.indexOf("mixing");
}

function listExclusions({ trustees, cascade }: Status): TrusteeId[][] {
  return [
    trustees.filter((trustee) => trustee.commitment === "rejected"),
    trustees.filter((trustee) => trustee.cascade === "excluded"),
    cascade.filter((step) => step.outcome === "rejected" || step.evidence),
  ].map((items) => items.map((item) => item.node));
}

/** Returns the part of a document that the page shows only if f + 1 replicas report it. */
export function getClaim(status: Status): string {
  const { phase, open_time_ms, close_time_ms, result, waiting, turnout } = status;
  return JSON.stringify([
    phase,
    open_time_ms,
    close_time_ms,
    hasClosed(status) && [turnout.voter_count, listExclusions(status)],
    // Entries after the outcome change only a trustee's `decrypted`, which the schema drops.
    hasClosed(status) && phase !== "mixing" && [status.trustees, status.cascade],
    result && [result, waiting.since_time_ms],
  ]);
}

/** Returns each replica's latest document, by ascending board time. Several URLs can reach one. */
export function deduplicateStatuses(statuses: Status[]): Status[] {
  const sorted = [...statuses].sort((first, second) => first.board_time_ms - second.board_time_ms);
  const replicaIndexes = sorted.map(({ replica }) => replica.index);
  return sorted.filter(({ replica }, index) => replicaIndexes.lastIndexOf(replica.index) === index);
}

/**
 * Returns the median document, by board time, of the largest group with one claim. A group needs
 * `minimumCount` replicas, so that f of them cannot announce a result.
 */
export function selectStatus(statuses: Status[], minimumCount: number): Status | undefined {
  const claims = statuses.map(getClaim);
  const groups = claims.map((claim) =>
    deduplicateStatuses(statuses.filter((_, index) => claims[index] === claim)),
  );
  const [group = []] = groups.sort((first, second) => second.length - first.length);
  return group.length >= minimumCount ? group[Math.floor((group.length - 1) / 2)] : undefined;
}
