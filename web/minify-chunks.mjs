// Minifies the chunks of the page's script. The libraries keep their logic and their property names.
import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { parseAst } from "rollup/parseAst";
import { minify } from "terser";

/** They declare the browser's interfaces, and the attributes of elements. */
const PLATFORM_TYPE_DIRECTORIES = ["node_modules/typescript/lib", "node_modules/preact/src"];
/** The browser stores these, so another release must be able to read them. */
const STORED_PROPERTIES = ["sessionId", "idleDeadlineMs", "expiryTimeMs", "flowId"];

function listNodes(node) {
  if (!node || typeof node !== "object") return [];
  return [...(node.type ? [node] : []), ...Object.values(node).flatMap(listNodes)];
}

/** The page shows no error's message, and they would add 3 KB. Only literal messages are removed. */
function removeErrorMessages(code) {
  const findMessage = ({ type, callee, arguments: values }) => {
    if (type === "NewExpression" && /^(Type|Range)?Error$/.test(callee.name)) return values[0];
    return type === "CallExpression" && callee.name === "requireCheck" ? values[2] : undefined;
  };
  return listNodes(parseAst(code))
    .map(findMessage)
    .filter((node) => ["Literal", "TemplateLiteral", "BinaryExpression"].includes(node?.type))
    .sort((first, second) => second.start - first.start)
    .reduce((text, { start, end }) => `${text.slice(0, start)}""${text.slice(end)}`, code);
}

/** Returns every word that may name a property outside this page's own property accesses. */
function listReservedNames(sources, libraryCode) {
  const strings = sources
    .flatMap((source) => listNodes(parseAst(source)))
    .map(({ type, raw, value }) => (type === "TemplateElement" ? value.raw : raw));
  const platformTypes = PLATFORM_TYPE_DIRECTORIES.flatMap((directory) =>
    readdirSync(directory)
      .filter((name) => /^(lib\..*|jsx|dom)\.d\.ts$/.test(name))
      .map((name) => readFileSync(`${directory}/${name}`, "utf8")),
  );
  const text = [...strings, ...platformTypes, libraryCode, ...STORED_PROPERTIES].join(" ");
  return [...new Set(text.match(/\w+/g))];
}

export async function minifyChunks(chunks, libraryCode) {
  const sources = [...chunks.values()].map(removeErrorMessages);
  // Documents have no camel-case keys, and Preact reads the names of event handlers.
  const properties = {
    regex: /^(?!on[A-Z]|pageChunks)[a-z]+[A-Z]\w*$/,
    reserved: listReservedNames(sources, libraryCode),
  };
  // One run gives all chunks the same names, and none that a chunk already uses.
  const { code } = await minify(sources, {
    ecma: 2020,
    module: true,
    compress: { passes: 3, keep_fargs: false, sequences: false },
    mangle: { properties },
    format: { comments: false },
  });
  const statements = parseAst(code).body.map(({ start, end }) => code.slice(start, end));
  assert.equal(statements.length, chunks.size, "expected one statement for each chunk");
  return new Map([...chunks.keys()].map((name, index) => [name, statements[index]]));
}
