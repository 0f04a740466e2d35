import { concatBytes, decodeUtf8, requireCheck } from "../protocol/encoding";

const MAXIMUM_RESPONSE_BYTE_COUNT = 4 << 20;

export interface HttpResponse {
  status: number;
  body: Uint8Array;
  /** The server has refused the request because of its load. */
  isOverloaded: boolean;
  /** 0 without the header Retry-After. */
  retryAfterMs: number;
  /** The server's time, which only the page's own host reveals; else NaN. */
  timeMs: number;
}

export function waitFor(durationMs: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}

export function parseJson<T>(bytes: Uint8Array): T {
  return JSON.parse(decodeUtf8(bytes)) as T;
}

export async function sendRequest(
  url: string,
  signal: AbortSignal,
  body?: Uint8Array,
  maximumByteCount = MAXIMUM_RESPONSE_BYTE_COUNT,
): Promise<HttpResponse> {
  const response = await fetch(url, {
    method: body ? "POST" : "GET",
    body: body?.slice(),
    signal,
    cache: "no-store",
    // Only with credentials can a request to the page's host reuse the page's connection.
    credentials: "same-origin",
    redirect: "error",
  });
  const chunks: Uint8Array[] = [];
  let byteCount = 0;
  const write = (chunk: Uint8Array) => {
    byteCount += chunk.length;
    requireCheck(
      byteCount <= maximumByteCount,
      "response.size",
      `${url} sent more than ${maximumByteCount} bytes`,
    );
    chunks.push(chunk);
  };
  await response.body?.pipeTo(new WritableStream({ write }));
  const { status, headers } = response;
  const responseBody = concatBytes(...chunks);
  return {
    status,
    body: responseBody,
    isOverloaded: status === 503 && new TextDecoder().decode(responseBody).includes('"overloaded"'),
    retryAfterMs: 1000 * Number(headers.get("retry-after")) || 0,
    timeMs: Date.parse(headers.get("date") ?? ""),
  };
}
