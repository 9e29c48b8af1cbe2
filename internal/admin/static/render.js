// Builds DOM nodes from API replies. Strings only ever become text nodes.

const maxListedGroups = 50;

const reasonDescriptions = {
  AWAITING_SIBLING: "Waiting for another device of this user to connect",
  AWAITING_REFRESH: "A device of this user is replacing the keys",
  JOIN_UNRESOLVED: "Waiting for the group's shard to resolve a join",
  EVICTION_PROPOSED: "Waiting for any member to commit the user's removal",
  AWAITING_SEAL: "Waiting for the group's shard to learn of the revocation",
};

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

function createTable(headings, rows) {
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  return createElement("table", {}, createRow("th", headings), ...rows.map((cells) => createRow("td", cells)));
}

const createLabel = (className, text) => createElement("strong", { className }, text);
const createNote = (text) => createElement("p", { className: "muted" }, text);
const createCard = (...children) => createElement("section", { className: "card" }, ...children);
const createName = (name) => createElement("bdi", {}, name);
const formatHex = (base64) => Array.from(atob(base64), (byte) => byte.charCodeAt(0).toString(16).padStart(2, "0")).join("");
const formatTime = (unixMs) => new Date(Number(unixMs)).toLocaleString();
const formatEnum = (name) => name.toLowerCase().replaceAll("_", " ");
export const formatDeviceId = (key) => formatHex(key).slice(0, 12);
const findDeviceName = (account, key) => account.devices.find((device) => device.key === key)?.name || formatDeviceId(key);

export function renderUsers({ users, selectedUser, limit }) {
  const items = users.map((user) =>
    createElement("a", { href: `#${new URLSearchParams({ user })}`, ariaCurrent: user === selectedUser ? "page" : null }, user));
  if (users.length === 0) items.push(createNote("No user matches."));
  if (users.length === limit) items.push(createNote(`Showing the first ${limit}.`));
  return items.map((item) => createElement("li", {}, item));
}

export function renderDevices(account, revokeDevice) {
  const stateClasses = { ACTIVE: "good", LINKING: "warning", REVOKED: "bad" };
  const rows = account.devices.map((device) => [
    createName(device.name),
    createElement("code", { title: formatHex(device.key) }, formatDeviceId(device.key)),
    createLabel(stateClasses[device.state], formatEnum(device.state)),
    formatTime(device.createdUnixMs),
    device.state === "REVOKED" ? "" : createElement("button", { className: "danger", onclick: () => revokeDevice(account.user, device) }, "Revoke"),
  ]);
  return [createNote(`${account.deactivated ? "Deactivated. " : ""}Groups: ${account.groupCount}`), createTable(["Device", "ID", "State", "Added", ""], rows)];
}

function describeRevocation(status) {
  if (status.done) return createLabel("good", "Done");
  if (status.acknowledged && status.sealed) return createLabel("warning", "Locked out and sealed, groups pending");
  return createLabel("warning", status.acknowledged ? "Locked out, groups pending" : "Recorded, not yet acknowledged");
}

export function renderRevocation(account, status) {
  const finishedCount = status.refreshedCount + status.evictedCount;
  const card = createCard(
    createElement("div", { className: "heading" },
      createElement("h3", {}, "Revocation of ", createName(findDeviceName(account, status.deviceKey))), describeRevocation(status)),
    createElement("progress", { value: status.pendingCount ? finishedCount / (finishedCount + status.pendingCount) : Number(status.done) }),
    createNote(`${status.refreshedCount} refreshed, ${status.evictedCount} evicted, ${status.pendingCount} pending, ${status.unsealedCount} unsealed. Reported ${formatTime(status.reportedUnixMs)}.`));
  const rows = status.pending.slice(0, maxListedGroups).map((group) => [
    createElement("code", {}, formatHex(group.groupId)),
    group.sealed ? createLabel("good", "Sealed") : createLabel("bad", "Not sealed: its shard has not answered"),
    reasonDescriptions[group.reason],
  ]);
  if (rows.length > 0) card.append(createTable(["Pending group", "New messages", "Reason"], rows));
  if (status.pending.length > rows.length) card.append(createNote(`${status.pending.length - rows.length} more. "korvel admin status" lists all.`));
  return card;
}

export function renderAuditLog({ account, entries }) {
  const rows = entries.map((entry) => [
    formatTime(entry.unixMs),
    formatEnum(entry.action),
    createName(findDeviceName(account, entry.deviceKey)),
    createName(entry.administrator ? `administrator ${entry.administrator}` : entry.actorDeviceKey ? `device ${findDeviceName(account, entry.actorDeviceKey)}` : "service"),
  ]);
  return [createTable(["Time", "Action", "Device", "By"], rows)];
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
      createElement("div", { className: "heading" }, createElement("h2", {}, "Nodes"), health.healthy ? createLabel("good", "Cluster healthy") : createLabel("bad", "Cluster degraded")),
      createTable(["Node", "Address", "Zone", "Role", "Liveness", "Replicas", "Leaders"], nodeRows)),
    createCard(createElement("h2", {}, "Shards"), createTable(["Shard", "Leader", "Replicas", "State"], shardRows)),
  ];
}
