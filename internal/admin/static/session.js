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
  const organization = new URLSearchParams(location.search).get("organization") ?? "";
  const { authorization, url } = await callApi("BeginSignIn", { organization, url: location.origin + location.pathname });
  sessionStorage.setItem("signIn", JSON.stringify({ authorization, organization, hash: location.hash }));
  location.assign(url);
}

// finishSignIn does nothing unless the provider has just redirected to this page.
export async function finishSignIn() {
  const pending = readStored("signIn");
  if (!pending || !location.search) return;
  const url = location.href;
  sessionStorage.removeItem("signIn");
  const { authorization, organization, hash } = pending;
  history.replaceState(null, "", location.pathname + (organization && `?${new URLSearchParams({ organization })}`) + hash);
  sessionStorage.setItem("session", JSON.stringify(await callApi("FinishSignIn", { authorization, organization, url })));
}
