/**
 * Runs the main chunk, and gives it the parts that it imports. The complete page defines them all.
 * A host serves the page without them, and each at parts/NAME.
 */
type Chunk = (exports: object, requireChunk: (name: string) => object) => void;

declare const pageChunks: Record<string, Chunk>;
declare const trustedTypes:
  { createPolicy(name: string, rules: ScriptPolicy): ScriptPolicy } | undefined;
interface ScriptPolicy {
  createScript(text: string): string;
}

const PART_TIMEOUT_MS = 25_000;
const mainExports = {};

/** The browser runs the text only if the page's content security policy has its hash. */
async function fetchPart(name: string): Promise<void> {
  const response = await fetch(`parts/${name}`, { signal: AbortSignal.timeout(PART_TIMEOUT_MS) });
  const rules: ScriptPolicy = { createScript: (text) => text };
  const policy = typeof trustedTypes === "object" ? trustedTypes.createPolicy(name, rules) : rules;
  const script = document.createElement("script");
  script.text = policy.createScript(await response.text());
  document.head.append(script);
}

async function loadPart(name: string): Promise<object> {
  if (!pageChunks[name]) await fetchPart(name);
  const partExports = {};
  pageChunks[name]!(partExports, () => mainExports);
  return partExports;
}

pageChunks.main!(mainExports, (path) => loadPart(path.slice("./".length)));
