// Lists the positions of the messages that a revoked device sent.

import { createCode, createElement, createNote, createTable, formatHex, formatTime, updateElement } from "./elements.js";
import { callApi } from "./session.js";

const maxListedMessages = 200;

// A search reads the logs of all the user's groups. It therefore runs apart from polling, once for each query.
let currentSearch;

function renderSearch({ query, messages, isRunning, isComplete, failure }) {
  if (!query.sinceUnixMs) return [createNote("Enter the date of the theft to list the messages.")];
  const rows = messages.toSorted((a, b) => a.unixMs - b.unixMs).slice(0, maxListedMessages)
    .map((message) => [formatTime(message.unixMs), createCode(formatHex(message.groupId)), message.sequence]);
  const summary = isComplete && rows.length === messages.length
    ? `Messages that the device sent in this period: ${messages.length}.`
    : `Showing ${rows.length} of the messages. "korvel admin messages" lists all.`;
  return [
    rows.length > 0 ? createTable(["Time", "Group", "Sequence"], rows) : "",
    failure ? createElement("p", { className: "bad" }, `The list is incomplete. ${failure}`)
      : createNote(isRunning ? "Searching the user's groups." : summary),
    isRunning ? "" : createElement("button", { id: "search-again", onclick: () => runSearch(query) }, "Search again"),
  ];
}

async function runSearch(query) {
  const search = (currentSearch = { query, messages: [], isRunning: query.sinceUnixMs > 0, isComplete: false });
  for (let cursor = ""; search === currentSearch;) {
    updateElement("messages", search, renderSearch);
    if (!search.isRunning) return;
    try {
      const page = await callApi("ListSentMessages", { ...query, cursor });
      search.messages.push(...page.messages);
      cursor = page.nextCursor;
      search.isComplete = !cursor;
    } catch (error) {
      search.failure = error.message;
    }
    search.isRunning = !search.failure && !search.isComplete && search.messages.length < maxListedMessages;
  }
}

export function showSentMessages(query) {
  if (JSON.stringify(query) !== JSON.stringify(currentSearch?.query)) runSearch(query);
}
