// Lists who has access through a revoked device, and applies the administrator's decision.

import { confirmAction } from "./confirmation.js";
import {
  createCode, createElement, createLabel, createName, createNote, createTable, formatDeviceId, formatEnum, formatHex,
  formatTime, updateElement,
} from "./elements.js";
import { callApi } from "./session.js";

const maxListedAdditions = 1000;
const maxChangesPerUndo = 24;
const acknowledgementPollMs = 200;
const acknowledgementTimeoutMs = 15000;
// A review asks every group shard, so it is read less often than the page polls.
const reviewLifetimeMs = 10000;

let cachedReview;
const selectedEntries = new Set();
addEventListener("actionend", () => { cachedReview = undefined; });

// The time is part of an addition's identity, because a later addition of the same user has the same ID.
const identifyEntry = (entry) => entry.key ?? [entry.deviceKey, entry.id, entry.unixMs].join();
export const listActiveEntries = (review) => [...review.devices.filter((device) => device.state === "ACTIVE"), ...review.additions];

async function fetchReview(target) {
  const review = await callApi("GetReview", target);
  while (review.nextCursor) {
    const page = await callApi("GetReview", { ...target, cursor: review.nextCursor });
    Object.assign(review, { additions: review.additions.concat(page.additions), nextCursor: page.nextCursor });
  }
  review.additions.sort((a, b) => b.unixMs - a.unixMs);
  return review;
}

// applyDecision closes the review only if each remaining entry is one of kept.
async function applyDecision(target, devices, additions, kept) {
  if (devices.length > 0) await callApi("DecideReview", { ...target, revokedKeys: devices.map((device) => device.key) });
  for (const [deviceKey, changes] of Map.groupBy(additions, (addition) => addition.deviceKey)) {
    while (changes.length > 0) {
      const batch = changes.splice(0, maxChangesPerUndo);
      const groupIds = [...new Set(batch.map((change) => change.groupId))];
      await callApi("DecideReview", { ...target, undo: { deviceKey, groupIds, changeIds: batch.map((change) => change.id) } });
    }
  }
  let review = await fetchReview(target);
  for (const deadline = Date.now() + acknowledgementTimeoutMs; !review.isComplete && Date.now() < deadline;) {
    await new Promise((resolve) => setTimeout(resolve, acknowledgementPollMs));
    review = await fetchReview(target);
  }
  const keptEntries = new Set(kept.map(identifyEntry));
  if (review.isComplete && listActiveEntries(review).every((entry) => keptEntries.has(identifyEntry(entry)))) {
    await callApi("DecideReview", { ...target, closingRevocationCount: review.revocationCount });
  }
}

function confirmDecision(target, entries) {
  const { selected = [], kept = [] } = Object.groupBy(entries, (entry) => (selectedEntries.has(identifyEntry(entry)) ? "selected" : "kept"));
  const [devices, additions] = [selected.filter((entry) => entry.key), selected.filter((entry) => !entry.key)];
  const describeEntries = (text, part) => {
    const names = [...new Set(part.map((entry) => entry.user ?? `${entry.name} ${formatDeviceId(entry.key)}`))];
    const remainder = names.length > 20 ? ` and ${names.length - 20} more` : "";
    return names.length > 0 ? `${text}: ${names.slice(0, 20).join(", ")}${remainder}. ` : "";
  };
  confirmAction({
    title: "Decide the review", buttonText: "Decide", nextFocusId: "review-title",
    text: describeEntries("These devices are revoked", devices) + describeEntries("These users are removed from those groups", additions) +
      "This cannot be undone.",
    warning: describeEntries("These keep their access", kept),
    run: () => applyDecision(target, devices, additions, kept),
  });
}

function renderAccess({ target, review }) {
  const nameDevice = (key) => {
    if (key === review.deviceKey) return "the device";
    if (!key) return "nobody: a recovery";
    const name = review.devices.find((device) => device.key === key)?.name ?? "";
    return createElement("span", {}, createName(name), " ", createCode(formatDeviceId(key)));
  };
  const decisions = review.decisions.map(({ administrator, deviceKey, unixMs }) => createNote(
    "Decided by ", administrator ? createName(`administrator ${administrator}`) : nameDevice(deviceKey), `, ${formatTime(unixMs)}.`,
    review.isOpen ? " That device could be a thief's, so confirm the decision with the user." : ""));
  if (!review.isOpen) return [createElement("p", {}, createLabel("good", "The review is closed.")), ...decisions];

  const shown = { devices: review.devices, additions: review.additions.slice(0, maxListedAdditions) };
  const createCheckbox = (entry, ariaLabel) => {
    const identity = identifyEntry(entry);
    return createElement("input", {
      type: "checkbox", id: `entry-${identity}`, ariaLabel, checked: selectedEntries.has(identity),
      onchange: ({ target: checkbox }) => (checkbox.checked ? selectedEntries.add(identity) : selectedEntries.delete(identity)),
    });
  };
  const deviceRows = shown.devices.map((device) => [
    device.state === "ACTIVE" && device.key !== review.reporterKey ? createCheckbox(device, `Revoke ${device.name}`) : "",
    nameDevice(device.key), formatTime(device.approvedUnixMs), nameDevice(device.approvedBy),
    formatEnum(device.state) + (device.key === review.reporterKey ? ", reported the theft" : ""),
  ]);
  const additionRows = shown.additions.map((addition) => [
    addition.state === "UNDOABLE" ? createCheckbox(addition, `Remove ${addition.user}`) : createLabel("bad", "Only a member can"),
    createName(addition.user), formatTime(addition.unixMs),
    addition.actor ? createName(`user ${addition.actor}`) : nameDevice(addition.deviceKey), createCode(formatHex(addition.groupId)),
  ]);
  const hiddenCount = review.additions.length - shown.additions.length;
  return [
    createElement("p", {}, createLabel("warning", "The review is open."),
      " Select what the thief added. The rest keeps its access. A device's own additions appear once it is revoked."),
    ...decisions,
    deviceRows.length > 0 ? createTable(["Revoke", "Device", "Time", "Approved by", "State"], deviceRows) : "",
    additionRows.length > 0 ? createTable(["Remove", "User", "Time", "Added by", "Group"], additionRows) : "",
    hiddenCount > 0 ? createNote(`${hiddenCount} earlier additions. "korvel admin review" lists and decides all.`) : "",
    review.isComplete ? "" : createNote("The list may grow until the device is locked out."),
    createElement("p", { className: "actions" },
      createElement("button", { id: "decide", className: "danger", onclick: () => confirmDecision(target, listActiveEntries(shown)) }, "Decide")),
  ];
}

// loadAccess resolves to a function that updates the page.
export async function loadAccess(user, deviceKey) {
  const target = { user, deviceKey };
  const key = JSON.stringify(target);
  if (cachedReview?.key !== key || Date.now() > cachedReview.expiryUnixMs) {
    cachedReview = { key, expiryUnixMs: Date.now() + reviewLifetimeMs, review: fetchReview(target) };
  }
  const review = await cachedReview.review;
  if (!review.isComplete) cachedReview = undefined;
  return () => updateElement("access", { target, review }, renderAccess);
}
