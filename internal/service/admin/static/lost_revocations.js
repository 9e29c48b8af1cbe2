// Remembers the revocations that are not acknowledged, because a restore can lose them.

import { createElement, formatDeviceId } from "./elements.js";

// watched maps a device key to its user, to isReported, and to the time at which its revocation was first seen.
const watched = new Map();

export function watchRevocation(user, { deviceKey, acknowledged, isReported }) {
  const entry = watched.get(deviceKey);
  if (entry?.isReported && !isReported) return; // The status precedes the report.
  if (acknowledged) watched.delete(deviceKey);
  else if (!entry || entry.isReported !== isReported) watched.set(deviceKey, { user, isReported, seenTime: performance.now() });
}

// listLostRevocations takes the reply to a request that started at requestTime.
export function listLostRevocations(user, revocations, requestTime) {
  revocations.forEach((status) => watchRevocation(user, status));
  const isListed = (key, entry) => revocations.some((status) => status.deviceKey === key && (status.isReported || !entry.isReported));
  return [...watched].filter(([key, entry]) => entry.user === user && entry.seenTime < requestTime && !isListed(key, entry)).map(([key]) => key);
}

export function renderLostRevocation(deviceKey, revocations) {
  const loss = revocations.some((status) => status.deviceKey === deviceKey)
    ? `the report of device ${formatDeviceId(deviceKey)}, and its recovery hold`
    : `the revocation of device ${formatDeviceId(deviceKey)}, which has access again`;
  return createElement("p", { className: "warning" }, `A restore has lost ${loss}. Revoke it again.`);
}
