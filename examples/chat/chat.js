import { openSession } from "@korvel/web";
import { cluster } from "./cluster.js"; // serve.js derives it from the cluster's profile.
import { createButton, createElement, findElement, formatGroup, handleSubmit, showError, showText } from "./page.js";
import { signIn } from "./sign_in.js";
import { showDevices } from "./theft.js";

const groupSelect = findElement("#groups");
const listedGroups = new Map();
const shownKeys = new Set();
let session, device, userName, groupsTimer;

function startNewDevice() {
  showText("#status", "This browser has no device yet");
  findElement("#start").hidden = false;
  const onCode = (code) => showText("#status", `Approve this code on your other device: ${code}`);
  return new Promise((resolve) => {
    handleSubmit("#start", async ({ user, name }, { submitter, target }) => {
      userName = user;
      await session.writeItems([["user", user]]); // The account's ID can differ from this name.
      resolve(await session[submitter.value]({ user, name: name || "browser", onCode }));
      target.hidden = true;
    });
  });
}

function listGroup(group) {
  if (!listedGroups.has(group)) listedGroups.set(group, groupSelect.appendChild(new Option(formatGroup(group), group)));
  return listedGroups.get(group);
}

async function showGroups() {
  for (const { groupId, someMembers, memberCount } of await device.listGroupSummaries()) {
    const otherCount = memberCount - someMembers.length;
    listGroup(groupId).text = `${formatGroup(groupId)} ${someMembers.join(", ")}${otherCount > 0 ? ` and ${otherCount} more` : ""}`;
  }
}

function showHistoryItem([key, text]) {
  if (shownKeys.has(key) || !key.startsWith(`history/${groupSelect.value}/`)) return;
  shownKeys.add(key);
  findElement("#messages").append(createElement("li", {}, text));
  findElement("#messages").scrollTop = findElement("#messages").scrollHeight;
}

async function showHistory() {
  const items = await session.listItems(`history/${groupSelect.value}/`);
  shownKeys.clear();
  findElement("#messages").replaceChildren();
  items.forEach(showHistoryItem);
}

function describeEvent({ kind, sender, plaintext, changes }) {
  if (kind === "safety_number_changed") return `(the safety number of ${sender} has changed: compare it again)`;
  if (kind === "message") return `${sender}: ${new TextDecoder().decode(plaintext)}`;
  return `(${changes.map((change) => `${change.user} ${change.kind.replaceAll("_", " ")}`).join(", ") || kind})`;
}

function describeDeviceEvent({ kind, device: { name }, unixMs }) {
  if (kind === "device_revoked") return `The device ${name} was revoked.`;
  return `The device ${name} was linked on ${new Date(unixMs).toLocaleString()}. Report it if it is not yours.`;
}

async function showNotices() {
  const items = await session.listItems("notice/");
  const dismissNotice = (key) => session.writeItems([[key, null]]).then(showNotices);
  const rows = items.map(([key, text]) => createElement("li", {}, `${text} `, createButton("Dismiss", () => dismissNotice(key))));
  findElement("#notices").replaceChildren(...rows);
}

// After a crash between writeItems and acknowledge, the event is received again and overwrites its own item.
async function receiveEvents() {
  for (;;) {
    const event = await device.receive();
    if (event.device) {
      await session.writeItems([[`notice/${event.device.deviceId}/${event.kind}`, describeDeviceEvent(event)]]);
      await showNotices();
      showDevices(device).catch(showError);
      device.acknowledge([event]).catch(showError);
      continue;
    }
    const position = `${event.groupId}/${String(event.sequence).padStart(20, "0")}`;
    const [change] = event.changes; // One commit can give several members_changed events.
    const item = [`history/${position}/${event.kind}${change ? `/${change.kind}/${change.user}` : `/${event.sender}`}`, describeEvent(event)];
    await session.writeItems([item]);
    listGroup(event.groupId);
    if (event.kind !== "message") {
      clearTimeout(groupsTimer); // A link gives an event for each group.
      groupsTimer = setTimeout(() => showGroups().catch(showError), 100);
    }
    showHistoryItem(item);
    device.acknowledge([event]).catch(showError);
  }
}

// The item's key is the idempotency key, so sending again after a crash logs one message.
async function sendOutboxItem([key, value]) {
  const { group, text } = JSON.parse(value);
  try {
    await device.sendWithKey(group, text, key);
  } catch (error) {
    if (error.code !== "invalid_argument" && error.code !== "not_member") throw error;
    findElement("#send input").value ||= text;
    showError(error);
  }
  await session.writeItems([[key, null]]);
}

groupSelect.onchange = () => showHistory().catch(showError);
handleSubmit("#send", async ({ text }, { target }) => {
  const item = [`outbox/${Date.now()}/${crypto.randomUUID()}`, JSON.stringify({ group: groupSelect.value, text })];
  await session.writeItems([item]);
  target.reset();
  await sendOutboxItem(item);
});
handleSubmit("#create", async ({ user }, { target }) => {
  const group = await device.createGroup();
  await device.addMembers(group, [user]);
  listGroup(group);
  groupSelect.value = group;
  await showHistory();
  target.reset();
});
handleSubmit("#add", async ({ user }, { target }) => {
  await device.addMembers(groupSelect.value, [user]);
  target.reset();
});
handleSubmit("#verify", async ({ user }) => {
  showText("#safety-number", "");
  const ownUser = await device.getUser();
  const describeNumber = async (owner) => {
    const { digits, mismatchedGroupIds } = await device.getSafetyNumber(owner);
    const warning = mismatchedGroupIds.length > 0 ? ` (not in the groups ${mismatchedGroupIds.map(formatGroup).join(", ")})` : "";
    return `${owner}: ${digits}${warning}`;
  };
  showText("#safety-number", (await Promise.all([user, ownUser].map(describeNumber))).join("\n"));
});
handleSubmit("#approve", async ({ code }, { target }) => {
  await device.approveLink(code);
  target.reset();
  await showDevices(device);
});

async function runChat() {
  const onWaiting = () => showText("#status", "Open in another tab");
  session = await openSession({ ...cluster, signIn: (nonce) => signIn(userName, nonce), onWaiting });
  device = await session.openDevice().catch((error) => {
    if (error.code !== "not_enrolled") throw error;
    return startNewDevice();
  });
  [[, userName]] = await session.listItems("user");
  await showGroups();
  await Promise.all([showHistory(), showNotices()]);
  for (const item of await session.listItems("outbox/")) sendOutboxItem(item).catch(showError);
  showDevices(device).catch(showError);
  onfocus = () => showDevices(device).catch(showError);
  showText("#status", `Signed in as ${userName}`);
  findElement("main").hidden = false;
  await receiveEvents();
}

// A gateway can forge "revoked", so only the user or a signed request erases the history.
async function showLockout(error) {
  if (!["revoked", "deactivated", "erased"].includes(error.code)) throw error;
  findElement("main").remove();
  showText("#status", `This device was ${error.code === "deactivated" ? error.code : "revoked"}`);
  const isConfirmed = new Promise((resolve) => handleSubmit("#erase", async () => resolve(true)));
  findElement("#erase").hidden = false;
  // An open device checks for a request by itself. A locked-out store does so at each openDevice.
  while (error.code !== "erased") {
    if (await Promise.race([isConfirmed, new Promise((resolve) => setTimeout(resolve, device ? 500 : 30_000))])) break;
    error = await (device?.listDevices() ?? session.openDevice()).catch((cause) => cause);
  }
  await session.erase();
  findElement("#erase").hidden = true;
  showText("#status", "This device was revoked, and its data is erased");
}

runChat().catch(showLockout).catch(showError);
