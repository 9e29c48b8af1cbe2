// Helpers for the document. Users' text always becomes a text node.

export const findElement = (selector) => document.querySelector(selector);
export const showText = (selector, text) => (findElement(selector).textContent = text);
export const showError = (error) => showText("#error", error.message);
export const formatGroup = (groupId) => groupId.slice(0, 8);

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export function createButton(label, action) {
  const onclick = () => {
    showText("#error", "");
    action().catch(showError);
  };
  return createElement("button", { type: "button", onclick }, label);
}

export function handleSubmit(selector, action) {
  findElement(selector).onsubmit = (event) => {
    event.preventDefault();
    showText("#error", "");
    action(Object.fromEntries(new FormData(event.target)), event).catch(showError);
  };
}
