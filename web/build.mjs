// Builds dist/index.html, the complete voting page, whose bytes depend only on src/ and the lock
// file. dist/index.html.br is what hosts serve: the same without the elements of its parts.
import { createHash } from "node:crypto";
import { mkdir, writeFile } from "node:fs/promises";
import { brotliCompressSync } from "node:zlib";
import { bundleEntry, bundleScript } from "./bundle-script.mjs";

function formatHashSource(text) {
  return `'sha256-${createHash("sha256").update(text).digest("base64")}'`;
}

const parts = await bundleScript("src/page/main.tsx");
const script = parts.get("main") + (await bundleEntry("src/page/loader.ts"));
parts.delete("main");
const style = await bundleEntry("src/page/styles/index.css");
// The same URL as in the style sheet compresses to a few bytes.
const icon = /data:image\/svg\+xml,[^>]*viewBox="0 0 32 32".*?<\/svg>/.exec(style)[0];
// A host narrows connect-src to the election's replicas with a header. VotingPage.java derives
// that header from this policy, and expects connect-src to come last.
const policy = [
  "default-src 'none'",
  `script-src ${[script, ...parts.values()].map(formatHashSource).join(" ")}`,
  `style-src ${formatHashSource(style)}`,
  "img-src data:",
  "base-uri 'none'",
  "form-action 'none'",
  "require-trusted-types-for 'script'",
  "connect-src 'self' https: http://127.0.0.1:* http://localhost:*",
].join("; ");

await mkdir("dist", { recursive: true });
const formatPage = (partElements) => `<!doctype html>
<html lang="en">
<head>
<meta charset="utf-8">
<meta http-equiv="Content-Security-Policy" content="${policy}">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta name="referrer" content="no-referrer">
<title>Online voting</title>
<link rel="icon" href='${icon}'>
<style>${style}</style>
</head>
<body>
<noscript>
<p>This page needs JavaScript to encrypt your ballot.</p>
<p lang="de">Diese Seite benötigt JavaScript, um Ihre Stimme zu verschlüsseln.</p>
<p lang="fr">Cette page a besoin de JavaScript pour chiffrer votre bulletin.</p>
</noscript>
<div id="root"></div>
${partElements}<script>${script}</script>
</body>
</html>
`;
// VotingPage.java finds the parts by this form.
const partElements = [...parts].map(
  ([name, code]) => `<script data-part="${name}">${code}</script>`,
);
await writeFile("dist/index.html.br", brotliCompressSync(formatPage("")));
await writeFile("dist/index.html", formatPage(partElements.join("")));
