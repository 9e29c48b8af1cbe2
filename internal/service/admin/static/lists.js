// Reads a file of devices or of recovery codes, shows what it would do, and submits it.

import { confirmAction } from "./confirmation.js";
import { createElement, createName, createNote, createTable, getElement, showError } from "./elements.js";
import { formatCount } from "./jobs.js";
import { callApi } from "./session.js";

const maxFileBytes = 16 << 20;
const maxListedErrors = 200;

const createFailure = (text) => createElement("p", { className: "bad" }, text);

async function readBase64(file) {
  const reader = new FileReader();
  await new Promise((onload, reject) => Object.assign(reader, { onload, onerror: () => reject(reader.error) }).readAsDataURL(file));
  return reader.result.split(";base64,")[1] ?? "";
}

// renderRejectedRows takes one result for each row of list.
function renderRejectedRows(list, results, consequence) {
  const rows = results.flatMap(({ error }, index) =>
    (error ? [[list.lines[index], createName(list.rows[index].user), createName(error.message)]] : []));
  if (rows.length === 0) return [];
  return [
    createFailure(`Rejected rows, which are ${consequence}: ${formatCount(rows.length)}.`),
    createTable(["Line", "User", "Error"], rows.slice(0, maxListedErrors)),
    rows.length > maxListedErrors ? createNote(`${formatCount(rows.length - maxListedErrors)} more. "korvel admin" lists all.`) : "",
  ];
}

const countDistinct = (items, getKey) => new Set(items.map(getKey)).size;

async function previewDevices(list, file, show) {
  const results = (await callApi("ResolveDevices", { rows: list.rows, savedUnixMs: Math.max(file.lastModified, 1) })).devices;
  const resolved = results.filter(({ error }) => !error);
  const rejectedRowCount = results.length - resolved.length;
  const rejections = renderRejectedRows(list, results, "not revoked");
  if (resolved.length === 0) return rejections;
  const countUsers = (devices) => formatCount(countDistinct(devices, ({ user }) => user));
  const summary = `Devices: ${formatCount(countDistinct(resolved, ({ deviceKey }) => deviceKey))}. Users: ${countUsers(resolved)}. ` +
    `Users who keep no device, and must recover their accounts: ${countUsers(resolved.filter(({ needsRecovery }) => needsRecovery))}.`;
  const onclick = () => confirmAction({
    title: `Revoke the devices of ${file.name}`, buttonText: "Revoke", nextFocusId: "device-list",
    text: `This cannot be undone. ${summary} No device is erased.`,
    warning: rejectedRowCount > 0 ? `Rejected rows, which are not revoked: ${formatCount(rejectedRowCount)}.` : "",
    run: async () => {
      const devices = resolved.map(({ user, deviceKey }) => ({ user, deviceKey }));
      const job = await callApi("StartRevocationJob", { devices, rejectedRowCount });
      show([createNote(`Job ${job.id} has started. It continues if you close this page.`), ...rejections]);
      location.hash = new URLSearchParams({ view: "jobs", job: job.id });
    },
  });
  return [
    createElement("p", {}, summary),
    createElement("p", {}, createElement("button", { id: "start-job", className: "danger", onclick }, "Revoke these devices")),
    ...rejections,
  ];
}

function previewCodes(list, file, show) {
  const summary = `Rows: ${formatCount(list.rows.length)}.`;
  const onclick = () => confirmAction({
    title: `Approve the recoveries of ${file.name}`, buttonText: "Approve", nextFocusId: "code-list",
    text: `${summary} The device that shows a row's code gets all groups of that user.`,
    warning: "Each code must come from a person whose identity was verified. A thief may know the user's password and read the user's mail.",
    run: async () => {
      const { results } = await callApi("ApproveRecoveries", { rows: list.rows });
      const countRows = (isRecovered) => formatCount(results.filter((result) => !result.error && result.isRecovered === isRecovered).length);
      show([
        createElement("p", {}, `Approved: ${countRows(false)}. Recovered already: ${countRows(true)}. `,
          "Approved users must sign in again within an hour."),
        ...renderRejectedRows(list, results, "not approved"),
      ]);
    },
  });
  return [createElement("p", {}, `${summary} `, createElement("button", { id: "approve-list", onclick }, "Approve these recoveries"))];
}

async function previewFile(file, column, preview, show) {
  if (file.size > maxFileBytes) return [createFailure(`${file.name} exceeds ${formatCount(maxFileBytes)} bytes.`)];
  const list = await callApi("ParseList", { content: await readBase64(file), column });
  return list.error ? [createFailure(`${file.name}: ${list.error}. Nothing was changed.`)] : preview(list, file, show);
}

function handleFiles(column, preview) {
  const input = getElement(`${column}-file`);
  let currentFile;
  input.onchange = async () => {
    const [file] = input.files;
    if (!file) return;
    currentFile = file;
    input.value = ""; // Otherwise choosing the corrected file fires no event.
    const show = (children) => currentFile === file && getElement(`${column}-list`).replaceChildren(
      createElement("h3", {}, createName(file.name)), ...children);
    showError("action-error");
    show([createNote("Checking the file.")]);
    try {
      show(await previewFile(file, column, preview, show));
    } catch (error) {
      show([createFailure("The file was not checked. Nothing was changed.")]);
      showError("action-error", error);
      dispatchEvent(new Event("actionend"));
    }
  };
}

handleFiles("device", previewDevices);
handleFiles("code", previewCodes);
