// The API of the package. index.d.ts documents it.

import { Channel, KorvelError } from "./channel.js";

export { KorvelError };

function requireArgument(isValid, message) {
  if (!isValid) throw new KorvelError("invalid_argument", message);
}

export async function openSession({ addresses, signIn, issuerKeys, storeName = "default", onWaiting, signal }) {
  requireArgument(Array.isArray(addresses) && addresses.length > 0, "addresses must list at least one host:port");
  for (const address of addresses) {
    requireArgument(/^[^/]+$/.test(address) && URL.canParse(`wss://${address}`), `address "${address}" is not host:port`);
  }
  requireArgument(typeof signIn === "function", "signIn must be a function");
  signal?.throwIfAborted();
  const channel = new Channel(signIn);
  const abortStart = () => channel.terminate(signal.reason);
  signal?.addEventListener("abort", abortStart);
  try {
    await channel.callMethod("start", { addresses, issuerKeys, storeName }, { onProgress: () => onWaiting?.() });
    return buildSession(channel);
  } catch (error) {
    channel.terminate();
    throw error;
  } finally {
    signal?.removeEventListener("abort", abortStart);
  }
}

function buildSession(channel) {
  const callMethod = channel.callMethod.bind(channel);
  const startDevice = async (method, { user, name, signal, onCode } = {}) => {
    const parameters = { user, name, showsCode: Boolean(onCode) };
    return buildDevice(callMethod, await callMethod(method, parameters, { signal, onProgress: onCode }));
  };
  let shutdown;
  return {
    openDevice: () => startDevice("open"),
    enrolDevice: (options) => startDevice("enrol", options),
    linkDevice: (options) => startDevice("link", options),
    recoverDevice: (options) => startDevice("recover", options),
    async writeItems(items) {
      for (const [key, value] of items) {
        const isValid = typeof key === "string" && (typeof value === "string" || value === null);
        requireArgument(isValid, `item "${key}" needs a string key and a string or null value`);
      }
      await callMethod("writeItems", { items });
    },
    listItems: (prefix = "") => callMethod("listItems", { prefix }),
    close: () => (shutdown ??= callMethod("close").finally(() => channel.terminate())),
    async erase() {
      if (shutdown) throw new KorvelError("closed", "the session is closed");
      await (shutdown = callMethod("erase").finally(() => channel.terminate()));
    },
  };
}

function buildDevice(callMethod, { id, user }) {
  const receipts = new WeakMap();
  const callWithSince = (method) => async (device, since, options) => {
    requireArgument(since instanceof Date && !Number.isNaN(since.getTime()), `since is ${since}, expected a valid Date`);
    return callMethod(method, { device, since }, options);
  };
  return {
    id,
    user,
    sync: (options) => callMethod("sync", {}, options),
    async setBackground(isBackground) {
      requireArgument(typeof isBackground === "boolean", `isBackground is ${isBackground}, expected a boolean`);
      await callMethod("setBackground", { isBackground });
    },
    createGroup: (options) => callMethod("createGroup", {}, options),
    listGroups: () => callMethod("listGroups"),
    listMembers: (group) => callMethod("listMembers", { group }),
    addMembers: (group, users, options) => callMethod("addMembers", { group, users }, options),
    removeMembers: (group, users, options) => callMethod("removeMembers", { group, users }, options),
    leaveGroup: (group, options) => callMethod("leaveGroup", { group }, options),
    async send(group, content, options = {}) {
      const plaintext = typeof content === "string" ? new TextEncoder().encode(content) : content;
      requireArgument(plaintext instanceof Uint8Array, "content must be a string or a Uint8Array");
      return callMethod("send", { group, plaintext, key: options.key }, options);
    },
    async receive(options) {
      const { receipt, ...event } = await callMethod("receive", {}, options);
      receipts.set(event, receipt);
      return event;
    },
    async acknowledge(...events) {
      requireArgument(events.every((event) => receipts.has(event)), "events must be results of this device's receive");
      await callMethod("acknowledge", { receipts: events.map((event) => receipts.get(event)) });
    },
    approveLink: (code, options) => callMethod("approveLink", { code }, options),
    approveRecovery: (code, options) => callMethod("approveRecovery", { code }, options),
    listDevices: (options) => callMethod("listDevices", {}, options),
    revoke: (device, options) => callMethod("revoke", { device }, options),
    getRevocation: (device, options) => callMethod("getRevocation", { device }, options),
    watchRevocation: (device, options) => callMethod("watchRevocation", { device }, options),
    listSentMessages: callWithSince("listSentMessages"),
    listMembershipChanges: callWithSince("listMembershipChanges"),
    undoAllMembershipChanges: callWithSince("undoAllMembershipChanges"),
  };
}
