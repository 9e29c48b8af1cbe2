// The erasure of a revoked device's store. It needs a sign-in of its own, for which the browser leaves the page.

import { confirmAction } from "./confirmation.js";
import { createElement, createNote, formatDeviceId, formatHex, formatTime, showError } from "./elements.js";
import { beginSignIn, callApi } from "./session.js";

function confirmErasure({ user }, { key, name, revocationCount }) {
  const salt = btoa(crypto.randomUUID());
  confirmAction({
    title: `Erase device ${formatDeviceId(key)} of ${user}`, buttonText: "Sign in and erase", nextFocusId: "user",
    text: `This cannot be undone. When "${name}" next connects, it deletes its keys and its unread messages.`,
    warning: "A thief can keep the device offline, or may have copied its data.",
    run: () => beginSignIn({ user, deviceKey: key, revocationCount, salt }),
  });
}

// submitErasure takes the result of finishSignIn, which may be undefined.
export async function submitErasure(erasure) {
  if (!erasure) return;
  const { user, deviceKey, revocationCount, salt } = erasure;
  await callApi("RequestErasure", { user, deviceKey, signIn: { revocationCount, salt } }).catch((error) => {
    const outcome = error.isOutcomeUnknown ? "may have been requested. It is safe to repeat." : "was refused.";
    showError("action-error", error, `The erasure of device ${formatDeviceId(deviceKey)} ${outcome}`);
  });
}

export function renderErasure(account, device) {
  const { state, requestedBy, requestedUnixMs, confirmedUnixMs } = device.erasure ?? {};
  if (state === "CONFIRMED") return createNote(`Erasure confirmed ${formatTime(confirmedUnixMs)}`);
  const notes = { PENDING: `Erasure requested ${formatTime(requestedUnixMs)}, not yet confirmed`, CANCELLED: "Erasure cancelled" };
  return createElement("div", {}, state ? createNote(notes[state]) : "", state === "PENDING" && !requestedBy ? "" : createElement("button", {
    id: `erase-${formatHex(device.key)}`, className: "danger", onclick: () => confirmErasure(account, device),
    ariaLabel: `Erase ${device.name} ${formatDeviceId(device.key)}`,
  }, "Erase"));
}
