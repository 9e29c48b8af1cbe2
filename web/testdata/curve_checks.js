// Runs the differential test of package curve25519 in the browser.

import "/node_modules/@korvel/web/dist/wasm_exec.js";
import "/node_modules/@korvel/web/src/x25519.js";

export async function runChecks() {
  // The Go code repeats a refused batch, so the test alone would pass without WebCrypto.
  const multiplyPoints = korvelMultiplyPoints;
  let resultCount = 0;
  globalThis.korvelMultiplyPoints = (...values) => multiplyPoints(...values).then((results) => (resultCount++, results));
  const go = new Go();
  const lines = [];
  console.log = (line) => lines.push(line);
  go.argv = ["test", "-test.run=TestX25519MatchesStandardLibrary"];
  const { instance } = await WebAssembly.instantiateStreaming(fetch("/curve25519.wasm"), go.importObject);
  await go.run(instance);
  if (lines.at(-1) !== "PASS") throw new Error(lines.join("\n"));
  if (resultCount < 100) throw new Error(`WebCrypto computed ${resultCount} batches, expected at least 100`);
}
