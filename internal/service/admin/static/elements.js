// Builds and replaces DOM nodes. Strings only ever become text nodes.

export const getElement = (id) => document.getElementById(id);

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

// createTable repeats the heading in each cell, for the stacked layout of narrow windows.
export function createTable(headings, rows) {
  const createCell = (content, index) => {
    const cell = createElement("td", {}, content);
    cell.dataset.heading = headings[index];
    return cell;
  };
  return createElement("table", {},
    createElement("tr", {}, ...headings.map((heading) => createElement("th", {}, heading))),
    ...rows.map((cells) => createElement("tr", {}, ...cells.map(createCell))));
}

export const createLabel = (className, text) => createElement("strong", { className }, text);
export const createNote = (...children) => createElement("p", { className: "muted" }, ...children);
export const createCard = (...children) => createElement("section", { className: "card" }, ...children);
export const createName = (name) => createElement("bdi", {}, name);
export const createCode = (text) => createElement("code", {}, text);
export const createLink = (id, route, text) => createElement("a", { id, href: `#${new URLSearchParams(route)}` }, text);

export const formatHex = (base64) =>
  Array.from(atob(base64), (byte) => byte.charCodeAt(0).toString(16).padStart(2, "0")).join("");
export const formatDeviceId = (key) => formatHex(key).slice(0, 12);
export const formatTime = (unixMs) => new Date(Number(unixMs)).toLocaleString();
export const formatEnum = (name) => name.toLowerCase().replaceAll("_", " ");

// waitUntilReleased resolves once no element is pressed. Replacing or moving a pressed element would cancel its click.
export async function waitUntilReleased() {
  while (document.querySelector(":active")) await new Promise(requestAnimationFrame);
}

const renderedData = new Map();

// updateElement skips unchanged data, so that polling keeps the text selection. The focus moves to the
// new element with the same ID, or else to the container.
export function updateElement(id, data, render) {
  const encoded = JSON.stringify(data);
  if (renderedData.get(id) === encoded) return;
  const container = getElement(id);
  const focused = document.activeElement;
  const hadFocus = container.contains(focused);
  container.replaceChildren(...render(data));
  renderedData.set(id, encoded);
  if (hadFocus) (getElement(focused.id) ?? Object.assign(container, { tabIndex: -1 })).focus({ preventScroll: true });
}

// showError clears the element id if error is undefined.
export function showError(id, error, advice = "") {
  updateElement(id, error ? [error.message, error.cause, advice] : null, () => !error ? [] : [
    `${error.message} ${advice}`,
    error.cause ? createElement("details", {}, createElement("summary", {}, "Technical details"), error.cause) : "",
  ]);
}
