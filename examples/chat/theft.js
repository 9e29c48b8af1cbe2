// The device list, and what follows the report of a theft: its progress, the review and the undo.

import { createButton, createElement, findElement, formatGroup, handleSubmit, showText } from "./page.js";

export async function showDevices(device) {
  const [ownId, siblings] = await Promise.all([device.getDeviceId(), device.listDevices()]);
  const rows = siblings.map((sibling) => {
    const approver = siblings.find(({ deviceId }) => deviceId === sibling.approvedBy);
    const state = sibling.deviceId === ownId ? "this device" : sibling.state;
    const row = createElement("li", {}, `${sibling.name} (${state}${approver ? `, approved by ${approver.name}` : ""}) `);
    if (state === "active") row.append(createButton("Report as stolen", () => reportTheft(device, sibling)));
    if (state === "revoked") row.append(createButton("Show the report", () => showReport(device, sibling)));
    if (sibling.erasure) row.append(` Erasure ${sibling.erasure.state} `);
    if (state === "revoked" && (sibling.erasure?.state ?? "cancelled") === "cancelled") {
      row.append(" ", Object.assign(createButton("Erase", () => requestErasure(device, sibling)), { className: "erase" }));
    }
    return row;
  });
  findElement("#devices").replaceChildren(...rows);
}

async function reportTheft(device, stolen) {
  await device.revoke(stolen.deviceId);
  await showReport(device, stolen);
}

async function requestErasure(device, stolen) {
  const dialog = Object.assign(findElement("#confirm-erasure"), { returnValue: "" });
  showText("#confirm-erasure b", stolen.name);
  dialog.showModal();
  await new Promise((resolve) => (dialog.onclose = resolve));
  if (dialog.returnValue !== "erase") return;
  await device.requestErasure(stolen.deviceId);
  await showDevices(device);
}

function showProgress({ name }, { enforced, done, refreshedCount, evictedCount, pendingCount }) {
  const finishedCount = refreshedCount + evictedCount;
  const stage = done ? "is revoked" : enforced ? "is locked out" : "is being locked out";
  showText("#revocation", `${name} ${stage}: ${finishedCount} of ${finishedCount + pendingCount} groups have new keys`);
  findElement("#report progress").value = done ? 1 : finishedCount / (finishedCount + pendingCount || 1);
  findElement("#report").hidden = false;
}

async function showReport(device, stolen) {
  findElement("#review").hidden = findElement("#undo").hidden = true;
  showProgress(stolen, await device.watchRevocation(stolen.deviceId, (status) => showProgress(stolen, status)));
  await showConsequences(device, stolen, await device.getReview(stolen.deviceId));
}

function describeChange({ user, kind, groupId, actor }) {
  const verb = { added: "was added to", removed: "was removed from", left: "left" }[kind];
  return `${user} ${verb} group ${formatGroup(groupId)}${actor ? ` by ${actor}` : ""}`;
}

// Fills the list at selector with checkboxes, and returns a function that lists the checked items.
function showChoices(selector, items, describeItem, isEnabled = () => true) {
  const inputs = items.map((item) => createElement("input", { type: "checkbox", disabled: !isEnabled(item) }));
  const rows = items.map((item, index) => createElement("label", {}, inputs[index], " ", describeItem(item)));
  findElement(selector).replaceChildren(...rows);
  return () => items.filter((_, index) => inputs[index].checked);
}

async function showConsequences(device, stolen, review) {
  await showDevices(device);
  const changes = await device.listMembershipChanges(stolen.deviceId, 0);

  const activeDevices = review.devices.filter(({ state }) => state === "active");
  const listRevoked = showChoices("#review-devices", activeDevices, ({ name }) => `The device ${name} was linked`);
  const listRemoved = showChoices("#review-additions", review.additions, describeChange);
  handleSubmit("#review", async () => {
    const revokedIds = listRevoked().map(({ deviceId }) => deviceId);
    await showConsequences(device, stolen, await device.decideReview(review, revokedIds, listRemoved()));
  });
  findElement("#review").hidden = !review.open;
  findElement("#help-desk").hidden = !review.needsAdministrator;

  const describeState = (change) => `${describeChange(change)} (${change.state.replaceAll("_", " ")})`;
  const listUndone = showChoices("#changes", changes, describeState, ({ state }) => state === "undoable");
  handleSubmit("#undo", async () => {
    await device.undoMembershipChanges(stolen.deviceId, 0, listUndone());
    await showConsequences(device, stolen, await device.getReview(stolen.deviceId));
  });
  findElement("#undo").hidden = review.open || changes.length === 0;
}
