// Writes dist/: the compiled SDK, also with Brotli, and the Go toolchain's WebAssembly loader with its licence.

import { execFileSync } from "node:child_process";
import { existsSync, mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { brotliCompressSync, constants } from "node:zlib";

const env = { ...process.env, GOOS: "js", GOARCH: "wasm" };
const runGo = (...parameters) => execFileSync("go", parameters, { env, encoding: "utf8" }).trim();

mkdirSync("dist", { recursive: true });
runGo("build", "-buildvcs=false", "-trimpath", "-ldflags=-s", "-o", "dist/korvel.wasm", "./wasm");
// Quality 11 saves 12% more, but takes a minute.
const params = { [constants.BROTLI_PARAM_QUALITY]: 9, [constants.BROTLI_PARAM_LGWIN]: 24 };
writeFileSync("dist/korvel.wasm.br", brotliCompressSync(readFileSync("dist/korvel.wasm"), { params }));
const goRoot = runGo("env", "GOROOT");
writeFileSync("dist/wasm_exec.js", readFileSync(join(goRoot, "lib/wasm/wasm_exec.js")));
// Linux distributions move this file out of GOROOT.
if (existsSync(join(goRoot, "LICENSE"))) writeFileSync("dist/GO-LICENSE", readFileSync(join(goRoot, "LICENSE")));
