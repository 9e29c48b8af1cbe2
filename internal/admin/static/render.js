// Renders API replies.

import {
  createCard, createCode, createElement, createLabel, createLink, createName, createNote, createTable, formatDeviceId,
  formatEnum, formatHex, formatTime,
} from "./elements.js";

const maxListedGroups = 50;

const reasonDescriptions = {
  AWAITING_SIBLING: "Waiting for another device of this user to connect",
  AWAITING_REFRESH: "A device of this user is replacing the keys",
  JOIN_UNRESOLVED: "Waiting for the group's shard to resolve a join",
  EVICTION_PROPOSED: "Waiting for any member to commit the user's removal",
  AWAITING_SEAL: "Waiting for the group's shard to learn of the revocation",
};

export const recoveryAdvice =
  "The user must recover the account by signing in on a new device. That restores the groups, but not the earlier messages.";

export const listActiveDevices = (account) => account.devices.filter((device) => device.state === "ACTIVE");
const needsRecovery = (account) => !account.deactivated && listActiveDevices(account).length === 0;

// createDeviceName includes the ID, because names need not be unique.
function createDeviceName(devices, key) {
  const name = devices.find((device) => device.key === key)?.name ?? "";
  return createElement("span", {}, createName(name), " ", createCode(formatDeviceId(key)));
}

export function renderUsers({ users, selectedUser, limit }) {
  const items = users.slice(0, limit).map((user) =>
    Object.assign(createLink(`user-${user}`, { user }, user), { ariaCurrent: user === selectedUser ? "page" : null }));
  if (users.length === 0) items.push(createNote("No user matches."));
  if (users.length > limit) items.push(createNote(`Showing the first ${limit}.`));
  return items.map((item) => createElement("li", {}, item));
}

export function renderDevices(account, revokeDevice) {
  const stateClasses = { ACTIVE: "good", LINKING: "warning", REVOKED: "bad" };
  const rows = account.devices.map((device) => [
    createName(device.name),
    createElement("code", { title: formatHex(device.key) }, formatDeviceId(device.key)),
    createLabel(stateClasses[device.state], formatEnum(device.state)),
    formatTime(device.createdUnixMs),
    device.connected ? "Connected now" : formatTime(device.lastSeenUnixMs),
    device.state === "REVOKED" ? "" : createElement("button", {
      id: `revoke-${formatHex(device.key)}`, className: "danger", onclick: () => revokeDevice(account, device),
      ariaLabel: `Revoke ${device.name} ${formatDeviceId(device.key)}`,
    }, "Revoke"),
  ]);
  return [
    account.name === account.user ? "" : createNote("Signs in as ", createName(account.name)),
    createNote(`${account.deactivated ? "Deactivated. " : ""}Groups: ${account.groupCount}`),
    needsRecovery(account) ? createElement("p", { className: "warning" }, `No device is active. ${recoveryAdvice}`) : "",
    createTable(["Device", "ID", "State", "Added", "Last seen", ""], rows),
  ];
}

function describeRevocation(status) {
  if (status.done) return createLabel("good", "Done");
  if (status.acknowledged && status.sealed) return createLabel("warning", "Locked out and sealed, groups pending");
  return createLabel("warning", status.acknowledged ? "Locked out, groups pending" : "Recorded, not yet acknowledged");
}

function describeChanges(account, { deviceKey, membershipChangeCount }) {
  if (membershipChangeCount === 0) return createNote("The device made no recent membership change.");
  return createElement("p", {},
    createLabel("warning", `Recent membership changes by the device: ${membershipChangeCount ?? "unknown"}.`),
    " A revocation does not remove the users whom it added. ",
    createLink(`review-${deviceKey}`, { user: account.user, review: deviceKey }, "Review and undo"));
}

export function renderRevocation(account, status) {
  const finishedCount = status.refreshedCount + status.evictedCount;
  const card = createCard(
    createElement("div", { className: "heading" },
      createElement("h3", {}, "Revocation of ", createDeviceName(account.devices, status.deviceKey)), describeRevocation(status)),
    createElement("progress", { value: status.pendingCount ? finishedCount / (finishedCount + status.pendingCount) : Number(status.done) }),
    createNote(`${status.refreshedCount} refreshed, ${status.evictedCount} evicted, ${status.pendingCount} pending, `,
      `${status.unsealedCount} unsealed. Reported ${formatTime(status.reportedUnixMs)}.`),
    describeChanges(account, status));
  const rows = status.pending.slice(0, maxListedGroups).map((group) => [
    createCode(formatHex(group.groupId)),
    group.sealed ? createLabel("good", "Sealed") : createLabel("bad", "Not sealed: its shard has not answered"),
    group.reason === "AWAITING_SIBLING" && needsRecovery(account)
      ? "Waiting for the user to recover the account" : reasonDescriptions[group.reason],
  ]);
  if (rows.length > 0) card.append(createTable(["Pending group", "New messages", "Reason"], rows));
  if (status.pending.length > rows.length) {
    card.append(createNote(`${status.pending.length - rows.length} more. "korvel admin status" lists all.`));
  }
  return card;
}

function describeActor(devices, entry) {
  if (entry.administrator) return createName(`administrator ${entry.administrator}`);
  return entry.actorDeviceKey ? createDeviceName(devices, entry.actorDeviceKey) : "service";
}

// renderAuditLog takes the route of the log's first page, and the known devices.
export function renderAuditLog({ page, route, devices }) {
  const scope = route.user ? "user" : "organization";
  const rows = page.entries.map((entry) => [
    formatTime(entry.unixMs),
    ...(route.user ? [] : [createLink(`entry-${entry.cursor}`, { user: entry.user }, entry.user)]),
    formatEnum(entry.action) + (entry.groupId && `: ${entry.removedUserCount} in group ${formatHex(entry.groupId)}`),
    entry.deviceKey && createDeviceName(devices, entry.deviceKey),
    describeActor(devices, entry),
  ]);
  return [
    createTable(["Time", ...(route.user ? [] : ["User"]), "Action", "Device", "By"], rows),
    createElement("p", { className: "actions" },
      page.isFirst ? "" : createLink(`newest-${scope}-entries`, route, "Newest entries"),
      page.nextCursor ? createLink(`older-${scope}-entries`, { ...route, before: page.nextCursor }, "Older entries")
        : createElement("span", { className: "muted" }, "There are no older entries.")),
  ];
}

export function renderCluster(health) {
  const nodeRows = health.nodes.map((node) => [
    node.id, node.address, node.zone, node.gatewayOnly ? "gateway" : node.draining ? "draining" : "data",
    createLabel(node.liveness === "live" ? "good" : "bad", formatEnum(node.liveness)), node.replicaCount, node.leaderCount,
  ]);
  const shardRows = health.shards.map((shard) => [
    shard.id, shard.leader || "none", shard.replicas.join(", "),
    shard.waitReason ? createLabel(shard.leader ? "warning" : "bad", shard.waitReason) : createLabel("good", "healthy"),
  ]);
  return [
    createCard(
      createElement("div", { className: "heading" }, createElement("h2", {}, "Nodes"),
        health.healthy ? createLabel("good if-current", "Cluster healthy") : createLabel("bad if-current", "Cluster degraded"),
        createLabel("bad if-stale", "Cluster unreachable")),
      createTable(["Node", "Address", "Zone", "Role", "Liveness", "Replicas", "Leaders"], nodeRows)),
    createCard(createElement("h2", {}, "Shards"), createTable(["Shard", "Leader", "Replicas", "State"], shardRows)),
  ];
}
