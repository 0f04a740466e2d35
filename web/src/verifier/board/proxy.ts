/** Follows the variables http_proxy, https_proxy, all_proxy and no_proxy, in either letter case. */
import { getProxyForUrl } from "proxy-from-env";

const LOOPBACK_HOST = /^(localhost|127(\.\d+){3}|\[::1\])$/;

export type Fetch = (url: URL, options: RequestInit) => Promise<Response>;

/** Returns an empty string for a direct connection. A proxy cannot reach this machine's loopback. */
function findProxy(url: URL): string {
  return LOOPBACK_HOST.test(url.hostname) ? "" : getProxyForUrl(url.href);
}

async function createProxyFetch(): Promise<Fetch> {
  const undici = await import("undici");
  const dispatcher = new undici.Agent({
    factory(origin) {
      const uri = findProxy(new URL(origin));
      // Proxies commonly admit CONNECT only to port 443, so plain HTTP is not tunnelled.
      return uri ? new undici.ProxyAgent({ uri, proxyTunnel: false }) : new undici.Pool(origin);
    },
  });
  return (url, options) =>
    (undici.fetch as unknown as Fetch)(url, { ...options, dispatcher } as RequestInit);
}

/** Node.js's own `fetch` ignores the variables. A redirect can change the scheme and the host. */
export function createFetch(baseUrl: URL): Fetch {
  const hasProxy = ["http:", "https:"].some((protocol) =>
    findProxy(new URL(`${protocol}//${baseUrl.host}`)),
  );
  if (!hasProxy) return (url, options) => fetch(url, options);
  const proxyFetch = createProxyFetch();
  return async (url, options) => (await proxyFetch)(url, options);
}
