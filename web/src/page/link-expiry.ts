/** Ends the session of a tab that holds a letter's link, but has not connected to the board yet. */
import { StorageArea } from "./storage";
import { IDLE_TIMEOUT_MS } from "./voter/state";

const PRIVATE_KEYS = ["voter", "code", "tracking", "opening"];
const TOKEN_KEY = "link-token";

const deviceArea = new StorageArea(() => localStorage);

/** Returns a function that gives `parameters`, without the private ones once their session has ended. */
export function trackLink(
  parameters: URLSearchParams,
  arrivalTimeMs: number,
): () => URLSearchParams {
  if (!PRIVATE_KEYS.some((key) => parameters.has(key))) return () => parameters;
  const readToken = () => deviceArea.readValues().get(TOKEN_KEY);
  const token = readToken() ?? Math.random().toString(36);
  deviceArea.writeValue(TOKEN_KEY, token);
  return () =>
    readToken() === token && Math.abs(Date.now() - arrivalTimeMs) < IDLE_TIMEOUT_MS
      ? parameters
      : new URLSearchParams([...parameters].filter(([key]) => !PRIVATE_KEYS.includes(key)));
}

export function expireLinks(): void {
  deviceArea.writeValue(TOKEN_KEY, undefined);
}
