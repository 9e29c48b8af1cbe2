// Shows the list of revocation jobs, and the progress of one.

import { createElement, createLabel, createLink, createName, createNote, createTable, formatTime, updateElement } from "./elements.js";
import { reasonDescriptions } from "./render.js";
import { callApi } from "./session.js";

// The reasons read every pending leaf, so they are read less often than the counts.
const reasonsLifetimeMs = 5000;
const minPollMs = 500;
const pollMsPerDevice = 0.025;
let cachedReasons;

export const formatCount = (count) => Number(count).toLocaleString();

function renderJobs({ jobs, unavailableShardCount }) {
  const rows = jobs.map((job) => [
    createLink(`job-${job.id}`, { view: "jobs", job: job.id }, job.id), formatTime(job.createdUnixMs), createName(job.administrator),
    formatCount(job.deviceCount), formatCount(job.userCount), formatCount(job.rejectedRowCount),
  ]);
  return [
    unavailableShardCount > 0 ? createElement("p", { className: "bad" }, "The list may be incomplete, because a shard is unavailable.") : "",
    rows.length > 0 ? createTable(["Job", "Started", "By", "Devices", "Users", "Rejected rows"], rows) : createNote("There is no job."),
  ];
}

export async function loadJobs() {
  const response = await callApi("ListRevocationJobs");
  return () => updateElement("job-list", response, renderJobs);
}

function describeJob({ deviceCount, progress }) {
  if (progress.doneCount === deviceCount) return createLabel("good", "Done");
  if (progress.acknowledgedCount === deviceCount) return createLabel("warning", "Locked out and sealed, groups pending");
  return createLabel("bad", "Not every device is locked out and safe from a restore");
}

function renderJob({ job, reasons }) {
  const { progress, deviceCount } = job;
  const stages = [
    ["Recorded", progress.recordedCount], ["Sealed", progress.sealedCount], ["Locked out", progress.enforcedCount],
    ["Safe from a restore", progress.acknowledgedCount], ["Done", progress.doneCount],
  ].map(([name, count]) => [
    name, `${formatCount(count)} of ${formatCount(deviceCount)}`, createElement("progress", { value: count / deviceCount, ariaLabel: name }),
  ]);
  const notes = [
    [job.rejectedRowCount, "bad", "Rows of the file that were rejected, and are not revoked by this job"],
    [progress.unknownCount, "bad", "Devices that your organization does not have"],
    [progress.unavailableCount, "bad", "Devices of unknown state, because their shard is unavailable"],
    [progress.awaitingRecoveryCount, "warning", "Users with no active device left, who must recover their accounts"],
  ].filter(([count]) => count > 0).map(([count, className, text]) => createElement("p", { className }, `${text}: ${formatCount(count)}.`));
  const pending = reasons.pending.map(({ reason, leafCount }) =>
    [reasonDescriptions[reason] ?? "Too many to examine now", formatCount(leafCount)]);
  if (reasons.offlineGroupCount > 0) {
    pending.push([`In sealed groups with no member online (${formatCount(reasons.offlineGroupCount)})`, formatCount(reasons.offlineLeafCount)]);
  }
  return [
    createElement("p", {}, describeJob(job)),
    createNote(`Started ${formatTime(job.createdUnixMs)} by `, createName(job.administrator), `. Users: ${formatCount(job.userCount)}.`),
    ...notes,
    createTable(["Stage", "Devices", ""], stages),
    createNote(`Memberships: ${formatCount(progress.refreshedLeafCount)} refreshed, ${formatCount(progress.evictedLeafCount)} evicted, `,
      `${formatCount(progress.pendingLeafCount)} pending.`),
    progress.pendingLeafCount > 0 && pending.length > 0 ? createTable(["Reason", "Pending memberships"], pending) : "",
  ];
}

export async function loadJob(id) {
  const countsReasons = cachedReasons?.id !== id || Date.now() > cachedReasons.expiryUnixMs;
  const job = await callApi("GetRevocationJob", { id, countsReasons });
  if (countsReasons) cachedReasons = { id, progress: job.progress, expiryUnixMs: Date.now() + reasonsLifetimeMs };
  const reasons = cachedReasons.progress;
  return () => {
    updateElement("job-title", job.id, () => [`Job ${job.id}`]);
    updateElement("job-progress", { job, reasons }, renderJob);
    return job.progress.doneCount === job.deviceCount ? undefined : minPollMs + job.deviceCount * pollMsPerDevice;
  };
}
