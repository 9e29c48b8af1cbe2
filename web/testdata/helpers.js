import { cluster } from "/cluster.js";
import { fetchToken } from "/sign_in.js";

export { openSession } from "/node_modules/@korvel/web/src/index.js";
export const config = { ...cluster, signIn: (nonce, user = "abena") => fetchToken(user, nonce) };

export function requireEqual(actual, expected) {
  if (actual !== expected) throw new Error(`got ${actual}, expected ${expected}`);
}

export async function requireError(promise, expected) {
  const text = await promise.then(() => "no error", (error) => `${error.code} ${error}`);
  if (!text.includes(expected)) throw new Error(`got ${text}, expected ${expected}`);
}

// receiveEvent skips the events of other kinds.
export async function receiveEvent(device, kind) {
  const event = await device.receive();
  return event.kind === kind ? event : receiveEvent(device, kind);
}
