// Lists a revoked device's membership changes, and undoes the selected ones.

import { loadAccess } from "./access.js";
import { confirmAction } from "./confirmation.js";
import {
  createCode, createElement, createLabel, createName, createNote, createTable, formatDeviceId, formatEnum, formatHex,
  formatTime, getElement, updateElement,
} from "./elements.js";
import { showSentMessages } from "./messages.js";
import { callApi } from "./session.js";

const maxListedChanges = 200;
const maxChangesPerUndo = 24;
const maxConcurrentRequests = 6;
// A list asks every group shard, so it is read less often than the page polls.
const listLifetimeMs = 10000;

// In the order in which the table lists them.
const stateLabels = {
  UNDOABLE: ["bad", "Can still read"],
  NEEDS_ADMINISTRATOR: ["bad", "Not yours to undo. A member of the group must reverse this change"],
  NEEDS_ADD: ["warning", "A member of the group must add this user again"],
  GROUP_EMPTY: ["warning", "The group has no member left. Enter the time of the theft"],
  UNDONE: ["good", "Undone"],
  SUPERSEDED: ["muted", "Changed since. Nothing to undo"],
};

const undoableRemovalLabel = ["bad", "The group was emptied. An undo lets this user rejoin"];
const isAddition = (change) => change.kind === "ADDED";

let cachedList;
let currentQueryKey;
const selectedIds = new Set();
addEventListener("actionend", () => { cachedList = undefined; });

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
  const failure = results.find((result) => result.status === "rejected");
  if (failure) throw failure.reason;
}

function confirmUndo(query, changes, all) {
  const additions = changes.filter(isAddition);
  const removals = changes.filter((change) => !isAddition(change));
  const describeUsers = (text, part) => (part.length > 0 ? [`${text}: ${[...new Set(part.map((change) => change.user))].join(", ")}`] : []);
  confirmAction({
    title: `Undo ${changes.length} of the ${removals.length > 0 ? "changes" : "additions"}`, buttonText: "Undo", nextFocusId: "review-title",
    text: [
      ...describeUsers("These users are removed from those groups at once, and only a member can add them again", additions),
      ...describeUsers("These users may rejoin, once every addition in their group is undone", removals),
    ].join(". "),
    run: () => undoChanges(query, additions, all).finally(() => undoChanges(query, removals, all)),
  });
}

function renderChanges({ query, changes }) {
  if (changes.length === 0) return [createNote("The device changed no membership in this period.")];
  const undoable = changes.filter((change) => change.state === "UNDOABLE");
  const listSelected = () => undoable.filter((change) => selectedIds.has(change.id));
  const createButton = (id, text, disabled, onclick) => createElement("button", { id, className: "danger", disabled, onclick }, text);
  const undoSelected = createButton("undo-selected", "Undo selected", listSelected().length === 0,
    () => confirmUndo(query, listSelected(), false));
  const undoAll = createButton("undo-all", "Undo all since the theft", !query.sinceUnixMs, () => {
    // An incomplete time has the value "", like an omitted one, and fires no input event.
    if (getElement("since-time").reportValidity()) confirmUndo(query, undoable, true);
  });
  const createCheckbox = (change) => createElement("input", {
    type: "checkbox", id: `change-${change.id}`, ariaLabel: `Undo the ${isAddition(change) ? "addition" : "removal"} of ${change.user}`,
    checked: selectedIds.has(change.id),
    onchange: ({ target }) => {
      if (target.checked) selectedIds.add(change.id);
      else selectedIds.delete(change.id);
      undoSelected.disabled = listSelected().length === 0;
    },
  });
  const rows = changes.slice(0, maxListedChanges).map((change) => [
    change.state === "UNDOABLE" ? createCheckbox(change) : "",
    formatTime(change.unixMs),
    createName(change.actor ? `user ${change.actor}` : "the device"),
    createElement("span", {}, `${formatEnum(change.kind)}: `, createName(change.user)),
    createCode(formatHex(change.groupId)),
    createLabel(...(change.state === "UNDOABLE" && !isAddition(change) ? undoableRemovalLabel : stateLabels[change.state])),
  ]);
  return [
    createTable(["Undo", "Time", "By", "Change", "Group", "State"], rows),
    changes.length > rows.length ? createNote(`${changes.length - rows.length} more. "korvel admin changes" lists all.`) : "",
    undoable.length > 0 ? createElement("p", { className: "actions" }, undoSelected, undoAll) : "",
  ];
}

// syncTheftTime saves the inputs for the tab's lifetime, or restores them if they show another device. It returns
// Unix milliseconds, or 0 without a date.
function syncTheftTime(deviceKey) {
  const [date, time, storageKey] = [getElement("since-date"), getElement("since-time"), `theft-time-${deviceKey}`];
  if (date.dataset.deviceKey !== deviceKey) {
    date.dataset.deviceKey = deviceKey;
    [date.value, time.value] = JSON.parse(sessionStorage.getItem(storageKey)) ?? ["", ""];
  }
  sessionStorage.setItem(storageKey, JSON.stringify([date.value, time.value]));
  return date.value ? Math.max(Date.parse(`${date.value}T${time.value || "00:00"}`) || 0, 0) : 0;
}

function describeTheftTime(unixMs) {
  if (!unixMs) return `Enter the date of the theft to enable "Undo all". Until then, the owner's changes are listed too.`;
  return unixMs > Date.now() ? `${formatTime(unixMs)} is in the future.` : `Showing the period since ${formatTime(unixMs)}.`;
}

export async function loadReview(user, deviceKey) {
  const query = { user, deviceKey, sinceUnixMs: syncTheftTime(deviceKey) };
  const key = JSON.stringify(query);
  if (currentQueryKey !== key) { // The previous list's buttons would act on the previous query.
    currentQueryKey = key;
    selectedIds.clear();
    updateElement("changes", null, () => [createNote("Loading the changes.")]);
  }
  if (cachedList?.key !== key || Date.now() > cachedList.expiryUnixMs) {
    cachedList = { key, expiryUnixMs: Date.now() + listLifetimeMs, changes: fetchChanges(query) };
  }
  const [changes, showAccess] = await Promise.all([cachedList.changes, loadAccess(user, deviceKey)]);
  return () => {
    showAccess();
    getElement("review-title").textContent = `What device ${formatDeviceId(deviceKey)} did`;
    showSentMessages(query);
    updateElement("since-note", describeTheftTime(query.sinceUnixMs), (text) => [text]);
    updateElement("changes", { query, changes }, renderChanges);
  };
}
