// The API of the package. index.d.ts documents it.

import { Channel, KorvelError } from "./channel.js";

export { KorvelError };

function requireArgument(isValid, message) {
  if (!isValid) throw new KorvelError("invalid_argument", message);
}

export async function openSession({ addresses, signIn, rootKey = "", storeName = "default", onWaiting, signal }) {
  requireArgument(typeof signIn === "function", "signIn must be a function");
  signal?.throwIfAborted();
  const channel = new Channel(signIn);
  const abortStart = () => channel.terminate(signal.reason);
  signal?.addEventListener("abort", abortStart);
  try {
    const parameterCounts = await channel.callMethod("start", [addresses, rootKey, storeName, () => onWaiting?.()]);
    return buildSession(channel, buildDevice(channel, parameterCounts));
  } catch (error) {
    channel.terminate();
    throw error;
  } finally {
    signal?.removeEventListener("abort", abortStart);
  }
}

// The worker names the calls of generated.d.ts, and checks their arguments. The options follow the parameters.
function buildDevice(channel, parameterCounts) {
  const methods = Object.entries(parameterCounts).map(([name, count]) => [
    name,
    (...values) => channel.callMethod(name, values.slice(0, count), values[count]?.signal),
  ]);
  return Object.fromEntries(methods);
}

function buildSession(channel, device) {
  const startDevice = async (method, { user, name, signal, onCode } = {}) => {
    await channel.callMethod(method, [user, name, onCode], signal);
    return device;
  };
  let shutdown;
  return {
    openDevice: () => startDevice("openDevice"),
    enrolDevice: (options) => startDevice("enrolDevice", options),
    linkDevice: (options) => startDevice("linkDevice", options),
    recoverDevice: (options) => startDevice("recoverDevice", options),
    async writeItems(items) {
      for (const [key, value] of items) {
        const isValid = typeof key === "string" && (typeof value === "string" || value === null);
        requireArgument(isValid, `item "${key}" needs a string key and a string or null value`);
      }
      await channel.callMethod("writeItems", [items]);
    },
    listItems: (prefix = "") => channel.callMethod("listItems", [prefix]),
    close: () => (shutdown ??= channel.callMethod("close").finally(() => channel.terminate())),
    async erase() {
      if (shutdown) throw new KorvelError("closed", "the session is closed");
      await (shutdown = channel.callMethod("erase").finally(() => channel.terminate()));
    },
  };
}
