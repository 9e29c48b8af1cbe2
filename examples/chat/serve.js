// Serves the chat page on the loopback interface for a cluster of "korvel dev".
// Usage: node serve.js PROFILE [PORT]

import { createHash } from "node:crypto";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { dirname, extname, resolve } from "node:path";
import { connect } from "node:tls";

const CONTENT_TYPES = { ".html": "text/html", ".js": "text/javascript", ".wasm": "application/wasm" };
const [profilePath, port = "8080"] = process.argv.slice(2);
if (!profilePath) {
  console.error("usage: node serve.js PROFILE [PORT]");
  process.exit(2);
}
const profile = JSON.parse(await readFile(profilePath, "utf8"));

// Returns the digest by which Chromium can be told to trust the node at address.
async function readKeyDigest(address) {
  const { hostname, port } = new URL(`wss://${address}`);
  const socket = connect({ host: hostname, port, ca: await readFile(resolve(dirname(profilePath), profile.ca_file)) });
  await once(socket, "secureConnect");
  const key = socket.getPeerX509Certificate().publicKey.export({ type: "spki", format: "der" });
  socket.destroy();
  return createHash("sha256").update(key).digest("base64");
}

async function buildResponse({ method, url, headers }) {
  const { pathname, search } = new URL(url, "http://localhost");
  if (method === "POST" && pathname === "/token") {
    // The development issuer answers no cross-origin request.
    const response = await fetch(`${profile.issuer_url}/token${search}`, { method });
    return ["application/json", await response.text()];
  }
  if (pathname === "/cluster.js") {
    const cluster = { addresses: profile.addresses, rootKey: profile.root_key };
    return [CONTENT_TYPES[".js"], `export const cluster = ${JSON.stringify(cluster)};`];
  }
  const path = pathname === "/" ? "/index.html" : pathname;
  const contentType = CONTENT_TYPES[extname(path)];
  if (!contentType) throw new Error(`${path} is not part of the page`);
  const isCompressed = path.endsWith("/korvel.wasm") && /\bbr\b/.test(headers["accept-encoding"] ?? "");
  const body = await readFile(new URL(`.${path}${isCompressed ? ".br" : ""}`, import.meta.url));
  return [contentType, body, isCompressed ? { "Content-Encoding": "br" } : {}];
}

const keyDigests = await Promise.all(profile.addresses.map(readKeyDigest));
const server = createServer((request, response) =>
  buildResponse(request).then(
    ([contentType, body, headers]) => response.writeHead(200, { "Content-Type": contentType, ...headers }).end(body),
    (error) => response.writeHead(404, { "Content-Type": "text/plain" }).end(error.message),
  ),
);
await once(server.listen(Number(port), "127.0.0.1"), "listening");
const pageUrl = `http://127.0.0.1:${server.address().port}`;
console.log(`${pageUrl}

This command starts a browser that trusts the nodes. Each run is another device:
chromium --user-data-dir="$(mktemp -d)" --ignore-certificate-errors-spki-list=${keyDigests} ${pageUrl}

In another browser, first accept the certificate at each of:
${profile.addresses.map((address) => `https://${address}`).join("\n")}`);
