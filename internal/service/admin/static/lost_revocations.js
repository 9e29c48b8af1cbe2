// Remembers the revocations that are not acknowledged, because a restore can lose them.

import { createElement, formatDeviceId } from "./elements.js";

// watched maps a device key to its user, and to the time at which its revocation was first seen.
const watched = new Map();

export function watchRevocation(user, { deviceKey, acknowledged }) {
  if (acknowledged) watched.delete(deviceKey);
  else if (!watched.has(deviceKey)) watched.set(deviceKey, { user, seenTime: performance.now() });
}

// listLostRevocations takes the reply to a request that started at requestTime.
export function listLostRevocations(user, revocations, requestTime) {
  revocations.forEach((status) => watchRevocation(user, status));
  const isListed = (key) => revocations.some((status) => status.deviceKey === key);
  return [...watched].filter(([key, entry]) => entry.user === user && entry.seenTime < requestTime && !isListed(key)).map(([key]) => key);
}

export function renderLostRevocation(deviceKey) {
  return createElement("p", { className: "warning" },
    `A restore has lost the revocation of device ${formatDeviceId(deviceKey)}, which has access again. Revoke it again.`);
}
