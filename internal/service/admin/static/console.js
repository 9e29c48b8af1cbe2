// Routes between the views and keeps the visible one current by polling.

import { closeConfirmation, confirmAction, updateWarning } from "./confirmation.js";
import { createNote, formatDeviceId, formatTime, getElement, showError, updateElement, waitUntilReleased } from "./elements.js";
import {
  describeHolder, listActiveDevices, recoveryAdvice, renderAuditLog, renderCluster, renderDevices, renderRevocation,
  renderUsers,
} from "./render.js";
import { submitErasure } from "./erasure.js";
import { loadJob, loadJobs } from "./jobs.js";
import "./lists.js";
import { listLostRevocations, renderLostRevocation, watchRevocation } from "./lost_revocations.js";
import { loadReview } from "./review.js";
import { beginSignIn, callApi, endSession, finishSignIn, getSession } from "./session.js";

const idlePollMs = 2000;
const pendingPollMs = 300;
const staleAfterMs = idlePollMs + 3000;
const pageSize = 30;
const views = ["users", "jobs", "audit", "cluster"];

// A review and a count of changes ask every group shard, so they are read less often than the page polls.
const reviewLifetimeMs = 10000;
const cachedReviews = new Map();
let refreshNumber = 0;
const staleTimers = new Map();
// A panel that loads late does not take the focus from a user who has typed or clicked in the meantime.
let hasInputSinceNavigation = false;
let searchCursor = "";
// shownAccount is the latest reply for the account panel.
let shownAccount;
// The service estimates the end of a recovery hold from a clock that advances once a minute.
const holdEndToleranceMs = 120000;
let shownHoldEndUnixMs = 0;

function revokeDevice(account, device) {
  const isLastDevice = () => listActiveDevices(shownAccount).map((active) => active.key).join() === device.key;
  const run = async () => watchRevocation(account.user, await callApi("RevokeDevice", { user: account.user, deviceKey: device.key }));
  confirmAction(device.isUnreported ? {
    title: `Report device ${formatDeviceId(device.key)} as stolen`, buttonText: "Report", nextFocusId: "user",
    text: `The device is already revoked. For a week, recovering the account of ${account.user} will need approval.`, run,
  } : {
    title: `Revoke device ${formatDeviceId(device.key)} of ${account.user}`, buttonText: "Revoke", nextFocusId: "user",
    text: `This cannot be undone. User ${account.user} loses the device "${device.name}". ${describeHolder(account)}`,
    warning: () => (isLastDevice() ? `This is the user's only device. ${recoveryAdvice}` : ""),
    run,
  });
}

function deactivateAccount(account) {
  const { user } = account;
  const isOwnAccount = account.name === getSession().user && !account.isNameReassigned;
  confirmAction({
    title: `Deactivate ${user}`, buttonText: "Deactivate", nextFocusId: "user",
    text: "This cannot be undone. Every device is revoked, the user is removed from every group, and this person cannot enrol again.",
    warning: isOwnAccount ? "This is your own account. You will lose this console for good." : describeHolder(account),
    run: () => callApi("DeactivateAccount", { user }),
  });
}

function approveRecovery(account) {
  const recoveryCode = getElement("recovery-code").value.trim();
  confirmAction({
    title: `Approve recovery ${recoveryCode}`, buttonText: "Approve", nextFocusId: "recovery-result",
    text: `The device that shows this code gets all groups of ${account.user}. Every other device is revoked.`,
    warning: "Verify who is asking first. A thief may know the user's password.",
    run: async () => {
      await callApi("ApproveRecovery", { user: account.user, recoveryCode });
      getElement("recovery").reset();
      getElement("recovery-result").textContent = `Approved for ${account.user}, who must sign in again within an hour.`;
    },
  });
}

function showRecoveryHold(account, endUnixMs) {
  const onsubmit = (event) => {
    event.preventDefault();
    approveRecovery(account);
  };
  Object.assign(getElement("recovery"), { hidden: !endUnixMs, onsubmit });
  if (Math.abs(endUnixMs - shownHoldEndUnixMs) > holdEndToleranceMs) shownHoldEndUnixMs = endUnixMs;
  updateElement("recovery-hold", shownHoldEndUnixMs, (end) =>
    [`A device was reported as lost. Until ${formatTime(end)}, signing in is not enough to recover this account.`]);
}

async function fetchRevocation(user, summary) {
  const { deviceKey, acknowledged, done } = summary;
  const cacheKey = [deviceKey, acknowledged, done].join();
  let cached = cachedReviews.get(cacheKey);
  const countChanges = cached?.membershipChangeCount === undefined || Date.now() > cached.expiryUnixMs;
  const status = done && !countChanges ? summary
    : await callApi("GetRevocation", { user, deviceKey, listPending: true, countChanges });
  if (countChanges) {
    cached = { ...status, expiryUnixMs: Date.now() + reviewLifetimeMs };
    cachedReviews.set(cacheKey, cached);
  }
  const { membershipChangeCount, review, ...progress } = status; // updateElement needs the keys in a constant order.
  return { ...progress, membershipChangeCount: cached.membershipChangeCount, review: cached.review };
}

async function fetchAuditPage(user, beforeCursor) {
  const { entries } = await callApi("ReadAuditLog", { user, beforeCursor, limit: pageSize + 1 });
  const nextCursor = entries.length > pageSize ? entries[pageSize - 1].cursor : "";
  return { entries: entries.slice(0, pageSize), isFirst: !beforeCursor, nextCursor };
}

// Each load function resolves to a function that updates the page and may return a poll interval.

async function loadUsers(selectedUser) {
  const { matches } = await callApi("FindUsers", {
    prefix: getElement("prefix").value.trim(), pendingOnly: getElement("pending-only").checked, limit: pageSize + 1,
    afterCursor: searchCursor, includesSubstrings: true,
  });
  const page = { matches, selectedUser, limit: pageSize, afterCursor: searchCursor };
  return () => updateElement("users", page, () => renderUsers(page, showSearchPage));
}

function showSearchPage(afterCursor) {
  searchCursor = afterCursor;
  refreshView();
}

async function loadAccount(user, beforeCursor) {
  const requestTime = performance.now();
  const { revocations, recoveryHoldEndUnixMs, ...account } = await callApi("GetAccount", { user });
  const lostKeys = listLostRevocations(user, revocations, requestTime);
  revocations.sort((a, b) => Number(BigInt(b.revocationCount) - BigInt(a.revocationCount)));
  const statuses = await Promise.all(revocations.map((summary) => fetchRevocation(user, summary)));
  const page = await fetchAuditPage(user, beforeCursor);
  return () => {
    updateElement("user", account.user, () => [account.user]);
    Object.assign(getElement("deactivate"), { hidden: account.deactivated, onclick: () => deactivateAccount(account) });
    updateElement("devices", account, () => renderDevices(account, revokeDevice));
    showRecoveryHold(account, Number(recoveryHoldEndUnixMs));
    shownAccount = account;
    updateWarning();
    updateElement("revocations", { account, statuses, lostKeys }, () =>
      [...lostKeys.map((key) => renderLostRevocation(key, revocations)), ...statuses.map((status) => renderRevocation(account, status))]);
    updateElement("audit", { page, route: { user } }, renderAuditLog);
    return statuses.every((status) => status.done) ? idlePollMs : pendingPollMs;
  };
}

async function loadAuditLog(beforeCursor) {
  const page = await fetchAuditPage("", beforeCursor);
  return () => updateElement("organization-audit", { page, route: { view: "audit" } }, renderAuditLog);
}

async function loadCluster() {
  const health = await callApi("GetClusterHealth");
  return () => updateElement("cluster-view", health, renderCluster);
}

// listPanels returns the parts of view that load separately. One with a subject is hidden until it shows
// that subject, and its heading then gets the focus.
function listPanels(view, { user, before, review, job }) {
  return [
    view === "users" && { id: "search", load: () => loadUsers(user) },
    view === "users" && user && { id: "account", subject: user, headingId: "user", load: () => loadAccount(user, before) },
    view === "users" && user && review &&
      { id: "review", subject: `${review} ${user}`, headingId: "review-title", load: () => loadReview(user, review) },
    view === "jobs" && { id: "jobs", load: loadJobs },
    view === "jobs" && job && { id: "job", subject: job, headingId: "job-title", load: () => loadJob(job) },
    view === "audit" && { id: "audit-view", load: () => loadAuditLog(before) },
    view === "cluster" && { id: "cluster-view", load: loadCluster },
  ].filter(Boolean);
}

// showRoute shows the view that the URL and the session select, and returns its panels.
function showRoute() {
  const route = Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
  const view = !getSession() ? "sign-in" : views.includes(route.view) ? route.view : "users";
  for (const name of ["sign-in", ...views]) getElement(`${name}-view`).hidden = name !== view;
  for (const name of views) getElement(`${name}-link`).ariaCurrent = name === view ? "page" : null;
  document.querySelector("nav").hidden = view === "sign-in";
  getElement("administrator").textContent = getSession()?.user;
  for (const [id, subject] of [["account", route.user], ["job", route.job], ["review", `${route.review} ${route.user}`]]) {
    if (getElement(id).dataset.subject !== subject) getElement(id).hidden = true;
  }
  if (view !== "cluster") updateElement("cluster-view", null, () => [createNote("Loading the cluster's health.")]);
  if (view === "sign-in") {
    closeConfirmation();
    getElement("sign-in").focus();
  }
  return listPanels(view, route);
}

function scheduleStaleMark(panel) {
  clearTimeout(staleTimers.get(panel));
  const timer = setTimeout(async () => {
    await waitUntilReleased();
    if (staleTimers.get(panel) === timer) panel.classList.add("stale");
  }, staleAfterMs);
  staleTimers.set(panel, timer);
}

// showPanel marks the panel's data as stale if update is undefined. It returns a poll interval.
function showPanel({ id, subject, headingId }, update) {
  const panel = getElement(id);
  panel.classList.toggle("stale", !update);
  const pollMs = update?.() ?? idlePollMs;
  if (!update) return pollMs;
  Object.assign(panel.dataset, { subject, updateTime: formatTime(Date.now()) });
  scheduleStaleMark(panel);
  if (headingId && panel.hidden) {
    panel.hidden = false;
    if (!hasInputSinceNavigation) focusHeading(headingId);
  }
  return pollMs;
}

function focusHeading(id) {
  getElement(id).focus();
  getElement(id).closest(".card").scrollIntoView({ block: "nearest" });
}

// refreshView polls each panel separately, so that an unavailable shard delays only the panels that need it.
function refreshView() {
  const number = ++refreshNumber;
  const errors = [];
  showRoute().forEach(async (panel, index) => {
    while (number === refreshNumber) {
      const [result] = await Promise.allSettled([panel.load()]);
      await waitUntilReleased();
      if (number !== refreshNumber) return;
      errors[index] = result.reason;
      let pollMs;
      try {
        pollMs = showPanel(panel, result.value);
      } catch (error) {
        errors[index] = error;
        pollMs = showPanel(panel, undefined);
      }
      showError("error", errors.find((error) => error?.needsSignIn) ?? errors.find(Boolean));
      if (result.reason?.needsSignIn) refreshView();
      await new Promise((resolve) => setTimeout(resolve, pollMs));
    }
  });
}

const showSignInError = (error) => showError("error", error);

getElement("sign-in").onclick = () => beginSignIn().catch(showSignInError);
getElement("sign-out").onclick = () => {
  endSession();
  location.reload();
};
for (const id of ["prefix", "pending-only"]) getElement(id).oninput = () => showSearchPage("");
for (const id of ["since-date", "since-time"]) getElement(id).oninput = refreshView;
addEventListener("actionend", () => {
  cachedReviews.clear();
  getElement("account").classList.add("stale");
  refreshView();
});
// A link to the current route fires no hashchange event.
getElement("revocations").onclick = ({ target }) => {
  if (target.href === location.href && !getElement("review").hidden) focusHeading("review-title");
};
addEventListener("pagehide", closeConfirmation);
for (const type of ["input", "pointerdown"]) addEventListener(type, () => { hasInputSinceNavigation = true; });
addEventListener("hashchange", () => {
  hasInputSinceNavigation = false;
  closeConfirmation();
  getElement("recovery").reset();
  getElement("recovery-result").textContent = "";
  refreshView();
});
await finishSignIn().then(submitErasure).catch(showSignInError);
refreshView();
getElement("prefix").focus();
