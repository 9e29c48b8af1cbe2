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
