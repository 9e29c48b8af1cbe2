// Renders API replies.

import { listActiveEntries } from "./access.js";
import {
  createCard, createCode, createElement, createLabel, createLink, createName, createNote, createTable, formatDeviceId,
  formatEnum, formatHex, formatTime,
} from "./elements.js";
import { renderErasure } from "./erasure.js";

const maxListedGroups = 50;

export const reasonDescriptions = {
  AWAITING_SIBLING: "Waiting for another device of this user to connect",
  AWAITING_REFRESH: "A device of this user is replacing the keys",
  JOIN_UNRESOLVED: "Waiting for the group's shard to resolve a join",
  EVICTION_PROPOSED: "Waiting for any member to commit the user's removal",
  AWAITING_SEAL: "Waiting for the group's shard to learn of the revocation",
};

export const recoveryAdvice = "The user must recover the account by signing in on a new device. " +
  "For a week after a theft, you must also approve its code. That restores the groups, but not the earlier messages.";

export const listActiveDevices = (account) => account.devices.filter((device) => device.state === "ACTIVE");
const needsRecovery = (account) => !account.deactivated && listActiveDevices(account).length === 0;

// createDeviceName includes the ID, because names need not be unique.
const createDeviceName = (name, key) => createElement("span", {}, createName(name), " ", createCode(formatDeviceId(key)));

// describeHolder returns "" if the user ID is the account's current name.
export function describeHolder({ user, name, isNameReassigned }) {
  if (isNameReassigned) return `Former holder: ${name} now belongs to another person.`;
  return name === user ? "" : `Signs in as ${name}`;
}

const createHolderNote = (account) => describeHolder(account) &&
  createElement("p", { className: account.isNameReassigned ? "warning" : "muted" }, describeHolder(account));

export function renderUsers({ matches, selectedUser, limit, afterCursor }, showPage) {
  const items = matches.slice(0, limit).map((match) => createElement("div", {},
    Object.assign(createLink(`user-${match.user}`, { user: match.user }, match.user),
      { ariaCurrent: match.user === selectedUser ? "page" : null }),
    createHolderNote(match)));
  const createPageButton = (id, text, cursor) => createElement("button", { id, onclick: () => showPage(cursor) }, text);
  if (matches.length === 0) items.push(createNote("No user matches."));
  if (matches.length > limit) items.push(createPageButton("next-users", "Next page", matches[limit - 1].cursor));
  if (afterCursor) items.push(createPageButton("first-users", "First page", ""));
  return items.map((item) => createElement("li", {}, item));
}

export function renderDevices(account, revokeDevice) {
  const stateClasses = { ACTIVE: "good", LINKING: "warning", REVOKED: "bad" };
  const describeAction = (device) => device.isUnreported ? "Report as stolen" : "Revoke";
  const rows = account.devices.map((device) => [
    createName(device.name),
    createElement("code", { title: formatHex(device.key) }, formatDeviceId(device.key)),
    createLabel(stateClasses[device.state], formatEnum(device.state)),
    formatTime(device.createdUnixMs),
    device.connected ? "Connected now" : formatTime(device.lastSeenUnixMs),
    device.state === "REVOKED" && !device.isUnreported ? "" : createElement("button", {
      id: `revoke-${formatHex(device.key)}`, className: "danger", onclick: () => revokeDevice(account, device),
      ariaLabel: `${describeAction(device)} ${device.name} ${formatDeviceId(device.key)}`,
    }, describeAction(device)),
  ]);
  return [
    createHolderNote(account),
    createNote(`${account.deactivated ? "Deactivated. " : ""}Groups: ${account.groupCount}`),
    needsRecovery(account) ? createElement("p", { className: "warning" }, `No device is active. ${recoveryAdvice}`) : "",
    createTable(["Device", "ID", "State", "Added", "Last seen", ""], rows),
  ];
}

function describeRevocation(status) {
  if (status.done) return status.review.isOpen ? createLabel("warning", "Done, review open") : createLabel("good", "Done");
  if (status.acknowledged) return createLabel("warning", "Locked out and sealed, groups pending");
  return createLabel("warning", status.enforced ? "Locked out and sealed, not yet safe from a restore" : "Recorded, not yet locked out");
}

function describeReview(review) {
  if (!review.isOpen) return "";
  const additionCount = review.additions.length;
  return createElement("p", {}, createLabel("bad", "A review is open."),
    ` Active devices that this one approved: ${listActiveEntries(review).length - additionCount}.`,
    ` Members that it added: ${review.nextCursor || !review.isComplete ? "at least " : ""}${additionCount}.`,
    " They keep their access until you decide.");
}

function describeChanges(account, { deviceKey, membershipChangeCount, review }) {
  const createReviewLink = (text) => createLink(`review-${deviceKey}`, { user: account.user, review: deviceKey }, text);
  if (membershipChangeCount === 0) {
    return createNote("The device made no recent membership change. ", createReviewLink(review.isOpen ? "Review and decide" : "Review its messages"));
  }
  return createElement("p", {},
    createLabel(review.isOpen ? "warning" : "muted", `Recent membership changes by the device: ${membershipChangeCount ?? "unknown"}.`),
    " ",
    createReviewLink("Review and undo"));
}

export function renderRevocation(account, status) {
  const finishedCount = status.refreshedCount + status.evictedCount;
  const device = account.devices.find(({ key }) => key === status.deviceKey);
  const card = createCard(
    createElement("div", { className: "heading" },
      createElement("h3", {}, "Revocation of ", createDeviceName(device?.name ?? "", status.deviceKey)), describeRevocation(status)),
    createElement("progress", { value: status.pendingCount ? finishedCount / (finishedCount + status.pendingCount) : Number(status.done) }),
    createNote(`${status.refreshedCount} refreshed, ${status.evictedCount} evicted, ${status.pendingCount} pending, `,
      `${status.unsealedCount} unsealed. Reported ${formatTime(status.reportedUnixMs)}.`),
    describeReview(status.review), describeChanges(account, status));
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
  if (device) card.append(renderErasure(account, device));
  return card;
}

function describeActor(entry) {
  const { administrator, foreignUser, foreignOrganization } = entry;
  if (foreignUser && administrator) return createName(`administrator ${administrator} of ${foreignOrganization}, for user ${foreignUser}`);
  if (foreignUser) return createName(`user ${foreignUser} of ${foreignOrganization}`);
  if (entry.jobId) {
    return createElement("span", {}, createName(`administrator ${administrator}`), " ",
      createLink(`job-${entry.cursor}`, { view: "jobs", job: entry.jobId }, `job ${entry.jobId}`));
  }
  if (entry.administrator) return createName(`administrator ${entry.administrator}`);
  return entry.actorDeviceKey ? createDeviceName(entry.actorDeviceName, entry.actorDeviceKey) : "service";
}

function describeAuditAction({ action, groupId, affectedUsers, removedUserCount, reinstatedUserCount }) {
  if (!groupId) return formatEnum(action);
  const users = affectedUsers.flatMap((user) => [", ", createName(user)]).slice(1);
  return createElement("span", {}, `${formatEnum(action)}: ${removedUserCount || reinstatedUserCount}`,
    ...(users.length > 0 ? [" (", ...users, ")"] : []), createNote("Group ", createCode(formatHex(groupId))));
}

const describeAuditUser = ({ cursor, user, userName, isNameReassigned }) => createElement("div", {},
  createLink(`entry-${cursor}`, { user }, user), createHolderNote({ user, name: userName, isNameReassigned }));

// renderAuditLog takes the route of the log's first page.
export function renderAuditLog({ page, route }) {
  const scope = route.user ? "user" : "organization";
  const rows = page.entries.map((entry) => [
    formatTime(entry.unixMs),
    ...(route.user ? [] : [describeAuditUser(entry)]),
    describeAuditAction(entry),
    entry.deviceKey && createDeviceName(entry.deviceName, entry.deviceKey),
    describeActor(entry),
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
    node.version,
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
      createTable(["Node", "Address", "Zone", "Role", "Liveness", "Replicas", "Leaders", "Version"], nodeRows)),
    createCard(createElement("h2", {}, "Shards"), createTable(["Shard", "Leader", "Replicas", "State"], shardRows)),
  ];
}
