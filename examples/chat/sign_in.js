import { findElement, showText } from "./page.js";

// Asks the development issuer, which checks no password. In production, run the OIDC authorization-code flow in a popup
// instead, with this nonce and max_age=0.
export async function fetchToken(user, nonce) {
  const response = await fetch(`/token?${new URLSearchParams({ user, nonce })}`, { method: "POST" });
  if (!response.ok) throw new Error(`the issuer is unavailable: ${await response.text()}`);
  return (await response.json()).id_token;
}

export async function signIn(user, nonce) {
  const dialog = findElement("#sign-in");
  showText("#sign-in b", user);
  dialog.returnValue = "";
  dialog.showModal();
  await new Promise((resolve) => dialog.addEventListener("close", resolve, { once: true }));
  if (dialog.returnValue !== "continue") throw new Error("the user cancelled");
  return fetchToken(user, nonce);
}
