/** The URL fragment, which selects the election and the page, and can carry codes. */
import { parseJson, sendRequest } from "../client/http";
import { QUERY_TIMEOUT_MS, QueryError } from "../client/replicas";
import { requireCheck } from "../protocol/encoding";
import { removeSeparators } from "../protocol/typed-code";

const CONNECTION_KEYS = ["election", "replica"];
const MAXIMUM_REPLICA_COUNT = 31;

export interface Connection {
  electionId: string;
  replicaUrls: string[];
  statusUrls?: string[];
  manifest?: string;
  /** The host's time minus the device's. */
  clockOffsetMs?: number;
}

interface HostConfiguration {
  format_version?: number;
  election_id?: string;
  replicas?: string[];
  status_urls?: string[];
  manifest?: string;
  clockOffsetMs?: number;
}

function readFragment(): URLSearchParams {
  return new URLSearchParams(location.hash.slice(1));
}

/** Returns a fragment with the current connection and `values`. */
export function buildFragment(values: Record<string, string>): string {
  const connection = [...readFragment()].filter(
    ([key]) => CONNECTION_KEYS.includes(key) && !(key in values),
  );
  return `#${new URLSearchParams([...connection, ...Object.entries(values)])}`;
}

/** Returns the fragment's parameters, and removes all codes from the history entry. */
export function consumeFragment(): URLSearchParams {
  const parameters = readFragment();
  history.replaceState(null, "", buildFragment({ page: parameters.get("page") ?? "vote" }));
  return parameters;
}

export function isLocalCopy(): boolean {
  return location.protocol === "file:";
}

/** Returns the value of `key` if `text` is a pasted link that has one, and otherwise `text`. */
export function extractLinkedCode(text: string, key: string): string {
  return new URLSearchParams(text.split("#")[1]).getAll(key).find(Boolean) ?? text;
}

export function parseElectionId(text: string): string | undefined {
  return /^[0-9a-f]{64}$/.exec(removeSeparators(text).toLowerCase())?.[0];
}

/** The URLs appear in a shell command on the page, so they hold no shell syntax. */
export function parseReplicaUrls(texts: string[]): string[] | undefined {
  const urls = [...new Set(texts.map((text) => text.replace(/\/$/, "")))];
  const isValid =
    urls.length > 0 &&
    urls.length <= MAXIMUM_REPLICA_COUNT &&
    urls.every((url) => /^https?:\/\/[\w.:/%~[\]-]+$/i.test(url));
  return isValid ? urls : undefined;
}

/** The file holds a manifest of up to 4 MiB as a string, whose escapes can double its size. */
const MAXIMUM_CONFIGURATION_BYTE_COUNT = 12 << 20;

async function fetchHostConfiguration(): Promise<HostConfiguration> {
  if (isLocalCopy()) return {};
  const { status, body, timeMs } = await sendRequest(
    "election.json",
    AbortSignal.timeout(QUERY_TIMEOUT_MS),
    undefined,
    MAXIMUM_CONFIGURATION_BYTE_COUNT,
  ).catch((error: unknown) => {
    throw new QueryError([error], "the request for election.json failed", false);
  });
  if (status === 429 || status >= 500)
    throw new QueryError([], `election.json has status ${status}`, true);
  let host: HostConfiguration;
  try {
    host = parseJson(body);
  } catch {
    // A host without the file answers with its own error page.
    return {};
  }
  // That error page may be JSON too.
  if ((host.format_version ?? host.election_id ?? host.replicas) === undefined) return {};
  requireCheck(
    host.format_version === 1,
    "host.version",
    `election.json has format_version ${host.format_version}, expected 1`,
  );
  return { ...host, clockOffsetMs: timeMs - Date.now() || 0 };
}

/**
 * An election id in the fragment overrides the host's. The host's replicas override the
 * fragment's, so that a link cannot direct an election's own page to other servers.
 */
export async function resolveConnection(): Promise<Connection | undefined> {
  const fragment = readFragment();
  const host = await fetchHostConfiguration();
  const electionId = parseElectionId(fragment.get("election") ?? host.election_id ?? "");
  const replicaUrls = parseReplicaUrls(host.replicas ?? fragment.getAll("replica"));
  requireCheck(
    electionId || !fragment.has("election"),
    "link.election",
    "the link's election id is not 64 hexadecimal digits",
  );
  const { manifest, clockOffsetMs } = host;
  const statusUrls = parseReplicaUrls(host.status_urls ?? []);
  return electionId && replicaUrls
    ? { electionId, replicaUrls, statusUrls, manifest, clockOffsetMs }
    : undefined;
}
