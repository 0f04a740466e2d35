/** Runs a supplied nginx configuration without TLS, on a port of the loopback address. */
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { mkdtemp, readFile, writeFile } from "node:fs/promises";
import { type AddressInfo, connect, createServer } from "node:net";
import { join } from "node:path";
import { pipeline } from "node:stream";
import { waitFor } from "../../src/client/http";

export async function startNginx(
  parentDirectory: string,
  configurationName: string,
  replacements: Record<string, string>,
) {
  const directory = await mkdtemp(join(parentDirectory, "nginx-"));
  const socketFile = join(directory, "socket");
  let site = (await readFile(`../deploy/nginx/${configurationName}`, "utf8"))
    .replace(/^ +(listen \[::\]|ssl_).*$/gm, "")
    .replace(/listen 443.*;/, `listen unix:${socketFile};`)
    .replace("/var/lib/nginx", directory);
  for (const [text, replacement] of Object.entries(replacements)) {
    assert.ok(site.includes(text), `${configurationName} lacks ${text}`);
    site = site.replace(text, () => replacement);
  }
  const temporaryPaths = ["client_body", "proxy", "fastcgi", "scgi", "uwsgi"].map(
    (name) => `${name}_temp_path ${name};`,
  );
  await writeFile(
    join(directory, "nginx.conf"),
    `daemon off; master_process off; pid nginx.pid; error_log stderr; events {}
    http { access_log off; ${temporaryPaths.join(" ")}\n${site} }`,
  );
  const nginx = spawn(process.env.MIXVOTE_NGINX!, ["-p", directory, "-c", "nginx.conf"], {
    stdio: ["ignore", "ignore", "inherit"],
  });
  const exit = once(nginx, "exit");
  while (!existsSync(socketFile)) {
    assert.equal(nginx.exitCode, null, "nginx has refused the configuration");
    await waitFor(20);
  }
  // nginx cannot report a port that the system has chosen, so this server owns it.
  const server = createServer((client) => pipeline(client, connect(socketFile), client, () => {}));
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  return {
    origin: `http://127.0.0.1:${(server.address() as AddressInfo).port}`,
    async killHost() {
      server.close();
      nginx.kill("SIGKILL");
      await exit;
    },
  };
}
