import { concatBytes, decodeUtf8, requireCheck } from "../protocol/encoding";

const MAXIMUM_RESPONSE_BYTE_COUNT = 4 << 20;

export interface HttpResponse {
  status: number;
  body: Uint8Array;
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
): Promise<HttpResponse> {
  const response = await fetch(url, {
    method: body ? "POST" : "GET",
    body: body?.slice(),
    signal,
    cache: "no-store",
    // A relative URL names the page's host. Only with credentials can it reuse that connection.
    credentials: url.includes("://") ? "omit" : "same-origin",
    redirect: "error",
  });
  const chunks: Uint8Array[] = [];
  let byteCount = 0;
  const write = (chunk: Uint8Array) => {
    byteCount += chunk.length;
    requireCheck(
      byteCount <= MAXIMUM_RESPONSE_BYTE_COUNT,
      "response.size",
      `${url} sent more than ${MAXIMUM_RESPONSE_BYTE_COUNT} bytes`,
    );
    chunks.push(chunk);
  };
  await response.body?.pipeTo(new WritableStream({ write }));
  return { status: response.status, body: concatBytes(...chunks) };
}
