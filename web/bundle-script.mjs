// Bundles the page's script into CommonJS chunks: "main", and one part for each `import()` in src/.
import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { basename, dirname, resolve } from "node:path";
import { fileURLToPath } from "node:url";
import { build, transform } from "esbuild";
import { rollup } from "rollup";
import { minifyChunks } from "./minify-chunks.mjs";

const TARGETS = ["es2022", "chrome103", "firefox100", "safari16"];
const TEXT_DIRECTORY = resolve("src/page/text");
const LANGUAGES_BY_MODULE = { english: "en", german: "de", french: "fr" };

export async function bundleEntry(entryPoint) {
  const { outputFiles } = await build({
    entryPoints: [entryPoint],
    bundle: true,
    minify: true,
    charset: "utf8",
    loader: { ".svg": "dataurl" },
    write: false,
    target: TARGETS,
  });
  return outputFiles[0].text;
}

async function readTexts(moduleName) {
  const { outputFiles } = await build({
    entryPoints: [`${TEXT_DIRECTORY}/${moduleName}.ts`],
    format: "esm",
    write: false,
  });
  const url = `data:text/javascript,${encodeURIComponent(outputFiles[0].text)}`;
  return Object.values(await import(url))[0];
}

const sourcePlugin = {
  name: "source",
  resolveId(specifier, importer) {
    if (!importer) return null;
    if (!specifier.startsWith(".")) return fileURLToPath(import.meta.resolve(specifier));
    const path = resolve(dirname(importer), specifier);
    return [".ts", ".tsx", "/index.ts", ""].map((suffix) => path + suffix).find(existsSync);
  },
  async load(path) {
    if (path.endsWith(".css")) {
      const rule = JSON.stringify(`@media all{${await bundleEntry(path)}}`);
      return `const [sheet] = document.styleSheets; sheet.insertRule(${rule}, sheet.cssRules.length);`;
    }
    // `bundleScript` replaces each placeholder with the texts that the main chunk uses.
    const name = basename(path, ".ts");
    return dirname(path) === TEXT_DIRECTORY && name in LANGUAGES_BY_MODULE
      ? `export const ${name.toUpperCase()} = TEXTS_OF_${name};`
      : null;
  },
  async transform(source, path) {
    const { code } = await transform(
      `import { h as createNode, Fragment as NodeFragment } from "preact";${source}`,
      {
        loader: path.endsWith(".tsx") ? "tsx" : "ts",
        jsxFactory: "createNode",
        jsxFragment: "NodeFragment",
        target: TARGETS,
      },
    );
    return code;
  },
};

/** Returns those of `keys` that `code` has as a string, or can build from a template with a dot. */
function listUsedKeys(code, keys) {
  const patterns = [...code.matchAll(/`(\w+\.(?:[\w.]|\$\{[^}]+\})+)`/g)].map(
    ([, template]) => new RegExp(`^${template.replace(/\$\{[^}]+\}/g, "\\w+")}$`),
  );
  return keys.filter(
    (key) => code.includes(`"${key}"`) || patterns.some((pattern) => pattern.test(key)),
  );
}

/**
 * Returns each chunk's code by name. The main chunk and the languages' parts get only the texts that
 * the main chunk uses. Another part exports the rest of those that it uses as `TEXTS`.
 */
export async function bundleScript(entryPoint) {
  const bundle = await rollup({
    input: entryPoint,
    plugins: [sourcePlugin],
    treeshake: "recommended",
    preserveEntrySignatures: "allow-extension",
    onwarn: (warning) => assert.equal(warning.code, "INVALID_ANNOTATION", warning.message),
  });
  const { output } = await bundle.generate({
    format: "cjs",
    generatedCode: "es2015",
    dynamicImportInCjs: false,
    minifyInternalExports: true,
    entryFileNames: "main",
    chunkFileNames: "[name]",
  });
  const texts = {};
  for (const name of Object.keys(LANGUAGES_BY_MODULE)) texts[name] = await readTexts(name);
  const selectTexts = (name, keys) =>
    Object.fromEntries(keys.map((key) => [key, texts[name][key]]));
  const mainKeys = listUsedKeys(output[0].code, Object.keys(texts.english));
  const otherKeys = Object.keys(texts.english).filter((key) => !mainKeys.includes(key));

  const chunks = new Map(
    output.map(({ fileName, imports, code }) => {
      assert.ok(
        imports.every((name) => name === "main"),
        `chunk ${fileName} imports ${imports}, but the loader resolves only main`,
      );
      const keys = fileName === "main" ? [] : listUsedKeys(code, otherKeys);
      const ownTexts = Object.entries(LANGUAGES_BY_MODULE).map(([name, tag]) => [
        tag,
        selectTexts(name, keys),
      ]);
      const body =
        code.replace(/TEXTS_OF_(\w+)/, (_, name) => JSON.stringify(selectTexts(name, mainKeys))) +
        (keys.length ? `exports.TEXTS = ${JSON.stringify(Object.fromEntries(ownTexts))};` : "");
      return [
        fileName,
        `(self.pageChunks ??= {})["${fileName}"] = (exports, require) => {${body}\n};`,
      ];
    }),
  );
  const libraryCode = output
    .flatMap(({ modules }) => Object.entries(modules))
    .map(([path, { code }]) => (path.includes("node_modules") ? code : ""));
  return minifyChunks(chunks, libraryCode.join("\n"));
}
