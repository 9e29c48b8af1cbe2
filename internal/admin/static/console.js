// Routes between the views and keeps the visible one current by polling.

import { beginSignIn, callApi, endSession, finishSignIn, getSession } from "./session.js";
import { formatDeviceId, renderAuditLog, renderCluster, renderDevices, renderRevocation, renderUsers } from "./render.js";

const idlePollMs = 2000;
const pendingPollMs = 300;
const pageSize = 30;

const getElement = (id) => document.getElementById(id);
const renderedData = new Map();
let refreshNumber = 0;
let pollTimer;

// updateElement skips unchanged data, so that polling keeps the focus and the text selection.
function updateElement(id, data, render) {
  const encoded = JSON.stringify(data);
  if (renderedData.get(id) !== encoded) getElement(id).replaceChildren(...render(data));
  renderedData.set(id, encoded);
}

function showError(error) {
  Object.assign(getElement("error"), { hidden: !error, textContent: error?.message });
}

function confirmAction({ title, text, buttonText, method, request }) {
  const button = getElement("confirm");
  getElement("confirmation-title").textContent = title;
  getElement("confirmation-text").textContent = text;
  getElement("confirmation-error").textContent = "";
  button.textContent = buttonText;
  button.onclick = async () => {
    button.disabled = true;
    try {
      await callApi(method, request);
      getElement("confirmation").close();
    } catch (error) {
      getElement("confirmation-error").textContent = error.message;
    }
    button.disabled = false;
    refreshView();
  };
  getElement("confirmation").showModal();
}

function revokeDevice(user, device) {
  confirmAction({
    title: `Revoke device ${formatDeviceId(device.key)}?`, buttonText: "Revoke",
    text: `This cannot be undone. User ${user} loses the device "${device.name}".`,
    method: "RevokeDevice", request: { user, deviceKey: device.key },
  });
}

function deactivateAccount(user) {
  confirmAction({
    title: `Deactivate ${user}?`, buttonText: "Deactivate",
    text: "This cannot be undone. Every device is revoked, the user is removed from every group, and the name cannot enrol again.",
    method: "DeactivateAccount", request: { user },
  });
}

// Each load function resolves to a function that updates the page and may return a poll interval.

async function loadUsers(selectedUser) {
  const { users } = await callApi("FindUsers", { prefix: getElement("prefix").value.trim(), pendingOnly: getElement("pending-only").checked, limit: pageSize });
  return () => updateElement("users", { users, selectedUser, limit: pageSize }, renderUsers);
}

async function loadAccount(user) {
  const { revocations, ...account } = await callApi("GetAccount", { user });
  revocations.sort((a, b) => b.revocationCount - a.revocationCount);
  const statuses = await Promise.all(revocations.map((status) =>
    status.done ? status : callApi("GetRevocation", { user, deviceKey: status.deviceKey, listPending: true })));
  const { entries } = await callApi("ReadAuditLog", { user, limit: pageSize });
  return () => {
    getElement("account").hidden = false;
    getElement("user").textContent = user;
    Object.assign(getElement("deactivate"), { hidden: account.deactivated, onclick: () => deactivateAccount(user) });
    updateElement("devices", account, () => renderDevices(account, revokeDevice));
    updateElement("revocations", statuses, () => statuses.map((status) => renderRevocation(account, status)));
    updateElement("audit", { account, entries }, renderAuditLog);
    return statuses.every((status) => status.done) ? idlePollMs : pendingPollMs;
  };
}

async function loadCluster() {
  const health = await callApi("GetClusterHealth");
  return () => updateElement("cluster-view", health, renderCluster);
}

// showRoute shows the view that the URL and the session select, and returns its load functions.
function showRoute() {
  const route = new URLSearchParams(location.hash.slice(1));
  const user = route.get("user");
  const view = !getSession() ? "sign-in" : route.get("view") === "cluster" ? "cluster" : "users";
  for (const name of ["sign-in", "users", "cluster"]) getElement(`${name}-view`).hidden = name !== view;
  for (const name of ["users", "cluster"]) getElement(`${name}-link`).ariaCurrent = name === view ? "page" : null;
  document.querySelector("nav").hidden = view === "sign-in";
  getElement("administrator").textContent = getSession()?.user;
  if (getElement("user").textContent !== user) getElement("account").hidden = true;
  if (view === "users") return [() => loadUsers(user), ...(user ? [() => loadAccount(user)] : [])];
  return view === "cluster" ? [loadCluster] : [];
}

async function refreshView() {
  const number = ++refreshNumber;
  clearTimeout(pollTimer);
  const results = await Promise.allSettled(showRoute().map((load) => load()));
  if (number !== refreshNumber || results.length === 0) return;
  showError(results.find((result) => result.reason)?.reason);
  pollTimer = setTimeout(refreshView, Math.min(...results.map((result) => result.value?.() ?? idlePollMs)));
}

getElement("sign-in").onclick = () => beginSignIn().catch(showError);
getElement("sign-out").onclick = () => {
  endSession();
  location.reload();
};
getElement("prefix").oninput = refreshView;
getElement("pending-only").onchange = refreshView;
window.onhashchange = refreshView;
await finishSignIn().catch(showError);
refreshView();
