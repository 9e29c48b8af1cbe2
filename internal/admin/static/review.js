// Lists a revoked device's membership changes, and undoes the selected ones.

import { confirmAction } from "./confirmation.js";
import {
  createCode, createElement, createLabel, createName, createNote, createTable, formatDeviceId, formatEnum, formatHex,
  formatTime, getElement, updateElement,
} from "./elements.js";
import { callApi } from "./session.js";

const maxListedChanges = 200;
const maxChangesPerUndo = 24;
const maxConcurrentRequests = 6;
// A list asks every group shard, so it is read less often than the page polls.
const listLifetimeMs = 10000;

// In the order in which the table lists them.
const stateLabels = {
  UNDOABLE: ["bad", "Can still read"],
  NEEDS_ADD: ["warning", "A member of the group must add this user again"],
  GROUP_EMPTY: ["warning", "The group has no member left. Create a new one"],
  UNDONE: ["good", "Undone"],
  SUPERSEDED: ["muted", "Changed since. Nothing to undo"],
};

let cachedList;
const selectedIds = new Set();

async function fetchChanges(query) {
  const changes = [];
  let cursor = "";
  do {
    const page = await callApi("ListMembershipChanges", { ...query, cursor });
    changes.push(...page.changes);
    cursor = page.nextCursor;
  } while (cursor);
  const states = Object.keys(stateLabels);
  return changes.sort((a, b) => states.indexOf(a.state) - states.indexOf(b.state) || a.unixMs - b.unixMs);
}

async function undoChanges(query, changes, all) {
  const groups = [...Map.groupBy(changes, (change) => change.groupId).values()];
  const remaining = groups.flatMap((groupChanges) => (all ? groupChanges[0] : groupChanges));
  const sendBatches = async () => {
    while (remaining.length > 0) {
      const batch = remaining.splice(0, maxChangesPerUndo);
      const groupIds = [...new Set(batch.map((change) => change.groupId))];
      await callApi("UndoMembershipChanges", { ...query, groupIds, all, changeIds: batch.map((change) => change.id) });
    }
  };
  const results = await Promise.allSettled(Array.from({ length: maxConcurrentRequests }, sendBatches));
  cachedList = undefined;
  const failure = results.find((result) => result.status === "rejected");
  if (failure) throw failure.reason;
}

function confirmUndo(query, changes, all) {
  const users = [...new Set(changes.map((change) => change.user))];
  confirmAction({
    title: `Undo ${changes.length} of the additions`, buttonText: "Undo", nextFocusId: "review-title",
    text: `These users are removed from those groups at once, and only a member can add them again: ${users.join(", ")}`,
    run: () => undoChanges(query, changes, all),
  });
}

function renderChanges({ query, changes }) {
  if (changes.length === 0) return [createNote("The device changed no membership in this period.")];
  const undoable = changes.filter((change) => change.state === "UNDOABLE");
  const listSelected = () => undoable.filter((change) => selectedIds.has(change.id));
  const createButton = (id, text, disabled, onclick) => createElement("button", { id, className: "danger", disabled, onclick }, text);
  const undoSelected = createButton("undo-selected", "Undo selected", listSelected().length === 0,
    () => confirmUndo(query, listSelected(), false));
  const undoAll = createButton("undo-all", "Undo all since the theft", !query.sinceUnixMs, () => confirmUndo(query, undoable, true));
  const createCheckbox = (change) => createElement("input", {
    type: "checkbox", id: `change-${change.id}`, ariaLabel: `Undo the addition of ${change.user}`,
    checked: selectedIds.has(change.id),
    onchange: () => {
      if (!selectedIds.delete(change.id)) selectedIds.add(change.id);
      undoSelected.disabled = listSelected().length === 0;
    },
  });
  const rows = changes.slice(0, maxListedChanges).map((change) => [
    change.state === "UNDOABLE" ? createCheckbox(change) : "",
    formatTime(change.unixMs),
    createName(change.actor ? `user ${change.actor}` : "the device"),
    createElement("span", {}, `${formatEnum(change.kind)}: `, createName(change.user)),
    createCode(formatHex(change.groupId)),
    createLabel(...stateLabels[change.state]),
  ]);
  return [
    createTable(["Undo", "Time", "By", "Change", "Group", "State"], rows),
    changes.length > rows.length ? createNote(`${changes.length - rows.length} more. "korvel admin changes" lists all.`) : "",
    undoable.length > 0 ? createElement("p", { className: "actions" }, undoSelected, undoAll) : "",
  ];
}

export async function loadReview(user, deviceKey) {
  const query = { user, deviceKey, sinceUnixMs: Date.parse(getElement("since").value) || 0 };
  const key = JSON.stringify(query);
  if (cachedList?.key !== key) selectedIds.clear();
  if (cachedList?.key !== key || Date.now() > cachedList.expiryUnixMs) {
    cachedList = { key, expiryUnixMs: Date.now() + listLifetimeMs, changes: fetchChanges(query) };
  }
  const changes = await cachedList.changes;
  return () => {
    getElement("review-title").textContent = `Membership changes of device ${formatDeviceId(deviceKey)}`;
    updateElement("changes", { query, changes }, renderChanges);
  };
}
