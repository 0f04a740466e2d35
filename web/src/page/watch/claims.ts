/** Validates a replica's report, which only that replica has signed. */
import * as schema from "valibot";
import type { Report } from "../../client/status";

const MAXIMUM_DATE_MS = 8.64e15;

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

const claimsSchema = schema.object({
  history: schema.array(schema.object({ time_ms: integer, voter_count: integer })),
  waiting: schema.object({
    nodes: schema.array(node),
    since_time_ms: integer,
    next_step: schema.string(),
  }),
  forecast: schema.optional(
    schema.object({
      result_time_ms: schema.optional(integer),
      blocked: schema.boolean(),
      deadlines: schema.array(schema.object({ node, time_ms: integer })),
    }),
  ),
  health: schema.object({
    nodes: schema.array(
      schema.object({
        node,
        state: schema.picklist(["ready", "not_ready", "unreachable", "other_election"]),
        since_time_ms: integer,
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
});

export type ReportedClaims = schema.InferOutput<typeof claimsSchema>;
export type Claims = ReportedClaims & { replicaIndex: number };

export function parseClaims(report: Report | undefined): Claims | undefined {
  const { success, output } = schema.safeParse(claimsSchema, report?.claims);
  return success ? { ...output, replicaIndex: report!.replicaIndex } : undefined;
}
