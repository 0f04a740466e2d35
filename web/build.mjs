// Builds dist/index.html, the whole voting page, and a compressed copy. The page's bytes depend
// only on src/ and the lock file.
import { createHash } from "node:crypto";
import { mkdir, readFile, writeFile } from "node:fs/promises";
import { brotliCompressSync } from "node:zlib";
import { build } from "esbuild";
import { minify } from "terser";

async function bundleEntry(entryPoint) {
  const { outputFiles } = await build({
    entryPoints: [entryPoint],
    bundle: true,
    minify: true,
    charset: "utf8",
    loader: { ".svg": "dataurl" },
    write: false,
    target: ["es2022", "chrome103", "firefox100", "safari16"],
  });
  return outputFiles[0].text;
}

function formatHashSource(text) {
  return `'sha256-${createHash("sha256").update(text).digest("base64")}'`;
}

// Terser's names and inlining compress 3% better than esbuild's.
const { code: script } = await minify(await bundleEntry("src/page/main.tsx"), {
  ecma: 2020,
  compress: { passes: 2 },
});
const style = await bundleEntry("src/page/styles/index.css");
const icon = await readFile("src/page/icon.svg", "base64");
// A host narrows connect-src to the election's replicas with a header. VotingPage.java derives
// that header from this policy, and expects connect-src to come last.
const policy = [
  "default-src 'none'",
  `script-src ${formatHashSource(script)}`,
  `style-src ${formatHashSource(style)}`,
  "img-src data:",
  "base-uri 'none'",
  "form-action 'none'",
  "require-trusted-types-for 'script'",
  "connect-src 'self' https: http://127.0.0.1:* http://localhost:*",
].join("; ");

await mkdir("dist", { recursive: true });
const html = `<!doctype html>
<html lang="en">
<head>
<meta charset="utf-8">
<meta http-equiv="Content-Security-Policy" content="${policy}">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta name="referrer" content="no-referrer">
<title>Online voting</title>
<link rel="icon" href="data:image/svg+xml;base64,${icon}">
<style>${style}</style>
</head>
<body>
<noscript>
<p>This page needs JavaScript to encrypt your ballot.</p>
<p lang="de">Diese Seite benötigt JavaScript, um Ihre Stimme zu verschlüsseln.</p>
<p lang="fr">Cette page a besoin de JavaScript pour chiffrer votre bulletin.</p>
</noscript>
<div id="root"></div>
<script>${script}</script>
</body>
</html>
`;
await writeFile("dist/index.html.br", brotliCompressSync(html));
await writeFile("dist/index.html", html);
