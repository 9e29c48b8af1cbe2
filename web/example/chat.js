import { openSession } from "@korvel/web";
import { addresses, signIn } from "./config.js";

const findElement = (selector) => document.querySelector(selector);
const showText = (selector, text) => (findElement(selector).textContent = text);
const showError = (error) => showText("#error", error.message);
const createElement = (tag, textContent) => Object.assign(document.createElement(tag), { textContent });
const groupSelect = findElement("#groups");
const listedGroups = new Set();
const shownKeys = new Set();
let session, device;

function handleSubmit(selector, action) {
  findElement(selector).onsubmit = (event) => {
    event.preventDefault();
    showText("#error", "");
    action(Object.fromEntries(new FormData(event.target)), event).catch(showError);
  };
}

function startNewDevice() {
  showText("#status", "This browser has no device yet");
  findElement("#start").hidden = false;
  const onCode = (code) => showText("#status", `Approve this code on your other device: ${code}`);
  return new Promise((resolve) => {
    handleSubmit("#start", async ({ user }, { submitter, target }) => {
      resolve(await session[submitter.value]({ user, name: "browser", onCode }));
      target.hidden = true;
    });
  });
}

function listGroup(group) {
  if (!listedGroups.has(group)) groupSelect.append(new Option(group.slice(0, 8), group));
  listedGroups.add(group);
}

function showHistoryItem([key, text]) {
  if (shownKeys.has(key) || !key.startsWith(`history/${groupSelect.value}/`)) return;
  shownKeys.add(key);
  findElement("#messages").append(createElement("li", text));
}

async function showHistory() {
  const items = await session.listItems(`history/${groupSelect.value}/`);
  shownKeys.clear();
  findElement("#messages").replaceChildren();
  items.forEach(showHistoryItem);
}

function describeEvent({ kind, sender, plaintext, changes }) {
  if (kind === "message") return `${sender}: ${new TextDecoder().decode(plaintext)}`;
  return `(${changes.map((change) => `${change.user} ${change.kind}`).join(", ") || kind})`;
}

// After a crash between writeItems and acknowledge, the event is received again and overwrites its own item.
async function receiveEvents() {
  for (;;) {
    const event = await device.receive();
    const position = `${event.group}/${String(event.sequence).padStart(20, "0")}`;
    const [change] = event.changes; // One commit can give several members_changed events.
    const item = [`history/${position}/${event.kind}${change ? `/${change.kind}/${change.user}` : ""}`, describeEvent(event)];
    await session.writeItems([item]);
    listGroup(event.group);
    showHistoryItem(item);
    device.acknowledge(event).catch(showError);
  }
}

// The item's key is the idempotency key, so sending again after a crash logs one message.
async function sendOutboxItem([key, value]) {
  const { group, text } = JSON.parse(value);
  try {
    await device.send(group, text, { key });
  } catch (error) {
    if (error.code !== "invalid_argument" && error.code !== "not_member") throw error;
    findElement("#send input").value ||= text;
    showError(error);
  }
  await session.writeItems([[key, null]]);
}

async function revokeDevice({ id, name }) {
  const onProgress = ({ done, refreshedCount, pendingCount }) =>
    showText("#revocation", `${done ? "Revoked" : "Revoking"} ${name}: ${refreshedCount} groups refreshed, ${pendingCount} pending`);
  onProgress(await device.revoke(id));
  onProgress(await device.watchRevocation(id, { onProgress }));
  await showDevices();
}

async function showDevices() {
  const rows = (await device.listDevices()).map((sibling) => {
    const row = createElement("li", `${sibling.name} (${sibling.id === device.id ? "this device" : sibling.state}) `);
    if (sibling.id !== device.id && sibling.state !== "revoked") {
      row.appendChild(createElement("button", "Revoke")).onclick = () => revokeDevice(sibling).catch(showError);
    }
    return row;
  });
  findElement("#devices").replaceChildren(...rows);
}

groupSelect.onchange = () => showHistory().catch(showError);
handleSubmit("#send", async ({ text }, { target }) => {
  const item = [`outbox/${Date.now()}/${crypto.randomUUID()}`, JSON.stringify({ group: groupSelect.value, text })];
  await session.writeItems([item]);
  target.reset();
  await sendOutboxItem(item);
});
handleSubmit("#create", async ({ user }) => {
  const group = await device.createGroup();
  await device.addMembers(group, [user]);
  listGroup(group);
  groupSelect.value = group;
  await showHistory();
});
handleSubmit("#approve", ({ code }) => device.approveLink(code).then(showDevices));

async function runChat() {
  session = await openSession({ addresses, signIn, onWaiting: () => showText("#status", "Open in another tab") });
  device = await session.openDevice().catch((error) => {
    if (error.code !== "not_enrolled") throw error;
    return startNewDevice();
  });
  (await device.listGroups()).forEach(listGroup);
  await showHistory();
  for (const item of await session.listItems("outbox/")) sendOutboxItem(item).catch(showError);
  showDevices().catch(showError);
  showText("#status", `Signed in as ${device.user}`);
  findElement("main").hidden = false;
  await receiveEvents();
}

async function eraseIfRevoked(error) {
  if (error.code !== "revoked" && error.code !== "deactivated") throw error;
  findElement("main").remove();
  await session.erase();
  showText("#status", `This device was ${error.code}, and its data is erased`);
}

runChat().catch(eraseIfRevoked).catch(showError);
