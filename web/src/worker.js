// The worker that owns a device: it holds the Web Lock, the database and the Go program.

import "../dist/wasm_exec.js";
import "./x25519.js";
import { Database } from "./database.js";

const APPLICATION_TABLE = "application";
const database = new Database();
const goCalls = new Map();
const signIns = new Map();
let lastSignInId = 0;
let isClosing = false;
// Encryptions can finish in any order, so each write of items waits for the previous one.
let lastItemWrite = Promise.resolve();

const host = (globalThis.korvelHost = {
  database,
  describeType,
  signIn: (nonce) =>
    new Promise((resolve, reject) => {
      signIns.set(++lastSignInId, { resolve, reject });
      postMessage({ signInId: lastSignInId, nonce });
    }),
  reportProgress: (callId, progress) => postMessage({ callId, progress }),
  finishCall(callId, reply) {
    goCalls.get(callId).resolve(reply);
    goCalls.delete(callId);
  },
});

const encodeText = (text) => new TextEncoder().encode(text);

function describeType(value) {
  if (value === null) return "null";
  if (value instanceof Uint8Array) return "Uint8Array";
  if (Array.isArray(value)) return "array";
  if (Number.isSafeInteger(value)) return "integer";
  return typeof value === "bigint" && value === BigInt.asUintN(64, value) ? "uint64" : typeof value;
}

async function callGo(callId, method, values) {
  const call = Promise.withResolvers();
  goCalls.set(callId, call);
  host.startCall(callId, method, values);
  const { result, error } = await call.promise;
  if (error) throw error;
  return result;
}

function throwStorageError(error) {
  throw { code: "storage", message: String(error) };
}

// The browser releases the lock when the worker ends, also in a crash.
function acquireLock(name, options) {
  return new Promise((resolve, reject) => {
    const holdLock = (lock) => {
      resolve(lock !== null);
      return lock && new Promise(() => {});
    };
    navigator.locks.request(name, options, holdLock).catch(reject);
  });
}

async function stopDevice(callId) {
  isClosing = true;
  const replies = [...goCalls.values()].map((call) => call.promise);
  for (const id of [...goCalls.keys()]) host.cancelCall(id);
  await Promise.all(replies);
  await callGo(callId, "close", []);
}

const workerMethods = {
  async start(callId, [addresses, rootKey, storeName]) {
    if (!isSecureContext) throw new Error("a device needs a secure context: serve the page over HTTPS");
    const name = `korvel:${storeName}`;
    if (!(await acquireLock(name, { ifAvailable: true }))) {
      host.reportProgress(callId, "waiting");
      await acquireLock(name, {});
    }
    await database.open(name).catch(throwStorageError);
    const go = new Go();
    const response = fetch(new URL("../dist/korvel.wasm", import.meta.url));
    const { instance } = await WebAssembly.instantiateStreaming(response, go.importObject);
    go.exit = (code) => reportError(new Error(`korvel.wasm exited with code ${code}`));
    go.run(instance).catch(reportError);
    await callGo(callId, "configure", [addresses, rootKey]);
    return host.parameterCounts;
  },
  close: stopDevice,
  async erase(callId) {
    await stopDevice(callId).catch(() => {}); // State that failed to save is about to be deleted.
    await lastItemWrite;
    await database.erase().catch(throwStorageError);
  },
  async writeItems(_, [items]) {
    const changes = items.map(([key, value]) => [encodeText(key), value === null ? null : encodeText(value)]);
    const write = lastItemWrite.then(() => database.writeChanges(APPLICATION_TABLE, changes));
    lastItemWrite = write.catch(() => {});
    await write.catch(throwStorageError);
  },
  async listItems(_, [prefix]) {
    const entries = await database.scanPrefix(APPLICATION_TABLE, encodeText(prefix)).catch(throwStorageError);
    const decoder = new TextDecoder("utf-8", { ignoreBOM: true });
    return entries.map((entry) => entry.map((bytes) => decoder.decode(bytes)));
  },
};

async function handleCall({ callId, method, values, callbackIndex }) {
  if (callbackIndex >= 0) values[callbackIndex] = () => {}; // A function cannot be posted, and Go checks only its type.
  try {
    if (isClosing) throw { code: "closed", message: "the session is closed" };
    const result = await (workerMethods[method]?.(callId, values) ?? callGo(callId, method, values));
    postMessage({ callId, result });
  } catch ({ code, message }) {
    const error = { code: typeof code === "string" ? code : "unknown", message };
    // The page rejects the calls that closing cancelled.
    if (!(isClosing && code === "cancelled")) postMessage({ callId, error });
  }
}

onmessage = ({ data }) => {
  if (data.method) {
    handleCall(data);
  } else if (data.cancelledCallId) {
    host.cancelCall(data.cancelledCallId);
  } else {
    const { resolve, reject } = signIns.get(data.signInId);
    signIns.delete(data.signInId);
    if (data.error === undefined) resolve(data.token);
    else reject(data.error);
  }
};
