// Sign-in and API calls. The ID token lives in sessionStorage, so it ends with the tab.

const readStored = (key) => JSON.parse(sessionStorage.getItem(key));

export const getSession = () => readStored("session");

export function endSession() {
  sessionStorage.removeItem("session");
}

export async function callApi(method, request = {}) {
  const session = getSession();
  const headers = session ? { Authorization: `Bearer ${session.idToken}` } : {};
  const response = await fetch(`api/${method}`, { method: "POST", headers, body: JSON.stringify(request), signal: AbortSignal.timeout(15000) });
  if (response.status === 401) endSession();
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

export async function beginSignIn() {
  const { authorization, url } = await callApi("BeginSignIn", { url: location.origin + location.pathname });
  sessionStorage.setItem("signIn", JSON.stringify({ authorization, hash: location.hash }));
  location.assign(url);
}

// finishSignIn does nothing unless the provider has just redirected to this page.
export async function finishSignIn() {
  const pending = readStored("signIn");
  if (!pending || !location.search) return;
  const url = location.href;
  sessionStorage.removeItem("signIn");
  history.replaceState(null, "", location.pathname + pending.hash);
  sessionStorage.setItem("session", JSON.stringify(await callApi("FinishSignIn", { authorization: pending.authorization, url })));
}
