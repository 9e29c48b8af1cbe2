// The dialog that precedes each irreversible action.

import { getElement, showError, updateElement } from "./elements.js";

const dialog = getElement("confirmation");

// currentAction is the action that the open dialog shows.
let currentAction;

function showProgress(isRunning) {
  dialog.closedBy = isRunning ? "none" : "closerequest";
  dialog.oncancel = () => !isRunning; // For browsers without closedBy.
  getElement("confirmation-buttons").hidden = isRunning;
  getElement("confirmation-progress").hidden = !isRunning;
  getElement(isRunning ? "confirmation-progress" : "cancel").focus();
}

function showFailure(action, error) {
  const isShown = currentAction === action && !error.needsSignIn;
  const outcome = error.isOutcomeUnknown ? "may have taken effect. It is safe to repeat." : "was refused.";
  showError(isShown ? "confirmation-error" : "action-error", error, `The request "${action.title}" ${outcome}`);
  if (isShown) {
    getElement("cancel").textContent = "Close";
    showProgress(false);
  }
  return isShown;
}

async function runAction(action) {
  showError("confirmation-error");
  showProgress(true);
  const staysOpen = await action.run().then(() => false, (error) => showFailure(action, error));
  if (currentAction === action && !staysOpen) {
    closeConfirmation();
    getElement(action.nextFocusId).focus();
  }
  dispatchEvent(new Event("actionend"));
}

function showText(part, text = "") {
  // A bidirectional control character in a name would reorder the rest of the sentence.
  updateElement(`confirmation-${part}`, text, () => (text ? [text.replace(/\p{Bidi_Control}/gu, "\ufffd")] : []));
}

// updateWarning shows the open dialog's warning, which is a string or a function that returns the current one.
export function updateWarning() {
  const warning = currentAction?.warning;
  showText("warning", typeof warning === "function" ? warning() : warning);
}

export function confirmAction(action) {
  currentAction = action;
  // The browser cannot restore the focus if polling has replaced the button that opened the dialog.
  // The close event is asynchronous, so the user may already have focused another element.
  const openerId = document.activeElement.id;
  dialog.onclose = () => {
    const isFocusLost = document.activeElement === document.body || dialog.contains(document.activeElement);
    if (currentAction === action && isFocusLost) getElement(openerId)?.focus();
  };
  showText("title", `${action.title}?`);
  showText("text", action.text);
  updateWarning();
  getElement("cancel").textContent = "Cancel";
  Object.assign(getElement("confirm"), { textContent: action.buttonText, onclick: () => runAction(action) });
  showError("confirmation-error");
  showError("action-error");
  showProgress(false);
  dialog.showModal();
}

// closeConfirmation does not stop a running action. The page then shows its failure.
export function closeConfirmation() {
  currentAction = undefined;
  dialog.close();
}
