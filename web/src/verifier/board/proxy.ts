/** Follows the variables http_proxy, https_proxy, all_proxy and no_proxy as curl reads them. */
import { lookup } from "node:dns";
import { BlockList, isIP, type LookupFunction } from "node:net";

const LOOPBACK_HOST = /^(localhost|127(\.\d+){3}|\[::1\])$/;

export type Fetch = (url: URL, options: RequestInit) => Promise<Response>;

function readVariable(name: string): string {
  return process.env[name]?.trim() || process.env[name.toUpperCase()]?.trim() || "";
}

function isInNetwork(address: string, network: string): boolean {
  const [base = "", prefixLength] = network.replace(/[[\]]/g, "").split("/");
  const family = isIP(address) === 4 ? "ipv4" : "ipv6";
  const list = new BlockList();
  try {
    list.addSubnet(base, Number(prefixLength ?? (family === "ipv4" ? 32 : 128)), family);
  } catch {
    // The entry is a name, or a network of the other family.
    return false;
  }
  return list.check(address, family);
}

/** An entry is `*`, a network, or a domain with its subdomains and an optional port. */
function matchesEntry(entry: string, url: URL): boolean {
  const host = url.hostname.replace(/[[\]]|\.$/g, "");
  const port = url.port || (url.protocol === "https:" ? "443" : "80");
  const pattern = isIP(entry) ? entry : entry.replace(new RegExp(`:${port}$`), "");
  if (entry === "*") return true;
  return isIP(host)
    ? isInNetwork(host, pattern)
    : `.${host}`.endsWith(`.${pattern.toLowerCase().replace(/^\*?\.|\.$/g, "")}`);
}

/** Returns an empty string for a direct connection. A proxy cannot reach this machine's loopback. */
export function findProxy(url: URL): string {
  const exclusions = readVariable("no_proxy").split(/[,\s]+/);
  if (LOOPBACK_HOST.test(url.hostname) || exclusions.some((entry) => matchesEntry(entry, url))) {
    return "";
  }
  const proxy = readVariable(url.protocol.replace(":", "_proxy")) || readVariable("all_proxy");
  return proxy === "" || proxy.includes("://") ? proxy : `http://${proxy}`;
}

/** Moves the first `skipCount` addresses of a name to the end. */
function createRotatedLookup(skipCount: number): LookupFunction {
  return (hostname, options, callback) =>
    lookup(hostname, { ...options, all: true }, (error, addresses = []) => {
      const index = skipCount % addresses.length;
      callback(error, [...addresses.slice(index), ...addresses.slice(0, index)]);
    });
}

async function createAgentFetch(skipCount: number): Promise<Fetch> {
  const undici = await import("undici");
  const dispatcher = new undici.Agent({
    factory(origin) {
      const uri = findProxy(new URL(origin));
      if (!uri) {
        const connect = { autoSelectFamily: true, lookup: createRotatedLookup(skipCount) };
        return new undici.Pool(origin, { connect });
      }
      if (!/^https?:/i.test(uri) || !URL.canParse(uri)) {
        throw new Error(
          "the proxy variable is invalid, expected [http|https://][USER:PASSWORD@]HOST[:PORT]",
        );
      }
      // Proxies commonly admit CONNECT only to port 443, so plain HTTP is not tunnelled.
      return new undici.ProxyAgent({ uri, proxyTunnel: false });
    },
  });
  return (url, options) =>
    (undici.fetch as unknown as Fetch)(url, { ...options, dispatcher } as RequestInit);
}

/**
 * Returns a client that tries a name's first `skipCount` addresses last. Node.js's own `fetch`
 * cannot, and ignores the variables. A redirect can change the scheme and the host.
 */
export function createFetch(skipCount: number): Fetch {
  const hasProxy = ["http_proxy", "https_proxy", "all_proxy"].some(readVariable);
  if (!hasProxy && skipCount === 0) return (url, options) => fetch(url, options);
  const agentFetch = createAgentFetch(skipCount);
  return async (url, options) => (await agentFetch)(url, options);
}
