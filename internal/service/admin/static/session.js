// Sign-in and API calls. The ID token lives in sessionStorage, so it ends with the tab.

const callTimeoutMs = 15000;
// A list adds to the timeout, and so does reading a job's accounts.
const minBytesPerMs = 100;

const readStored = (key) => JSON.parse(sessionStorage.getItem(key));

export const getSession = () => readStored("session");

export function endSession() {
  sessionStorage.removeItem("session");
}

// explainFailure says what happened and what to do. status is that of HTTP, or undefined without a reply.
function explainFailure(method, status, text, hadSession) {
  switch (status) {
    case undefined:
      return "This node is unreachable. Check your network connection, or open the console on another node.";
    case 400:
      return method === "ApproveRecovery"
        ? "This is not a recovery code of this user. Compare its five blocks with those on the new device."
        : "The request is not valid. Check the name or the link.";
    case 401:
      if (text.startsWith("a recent sign-in is required")) return "This action needs a recent sign-in. Sign in again, and repeat it.";
      return hadSession ? "Your session has expired. Sign in again to continue." : "The sign-in failed. Try again.";
    case 403:
      if (text.trim().endsWith("is deactivated")) return "Your own account is deactivated. Another administrator must continue.";
      return "This account is not an administrator. Sign in with another account, or ask for the administrator role.";
    case 404:
      if (method === "GetRevocationJob") return "There is no such job. If a restore has lost it, revoke its file again.";
      return "Your organization has no such user or device. Search for the user by name.";
    default:
      return "The cluster cannot answer at the moment. If this lasts, check the Cluster page and tell its operator.";
  }
}

export async function callApi(method, request = {}) {
  const session = getSession();
  const headers = session ? { Authorization: `Bearer ${session.idToken}` } : {};
  const body = JSON.stringify(request);
  const signal = AbortSignal.timeout((method === "GetRevocationJob" ? 2 : 1) * callTimeoutMs + Math.floor(body.length / minBytesPerMs));
  const options = { method: "POST", headers, body, signal };
  const { status, text } = await fetch(`api/${method}`, options)
    .then(async (response) => ({ status: response.status, text: await response.text() }))
    .catch((error) => ({ text: error.message }));
  if (status === 200) return JSON.parse(text);
  const needsSignIn = status === 401 || status === 403;
  if (needsSignIn) endSession();
  const error = new Error(explainFailure(method, status, text, Boolean(session)), { cause: text });
  throw Object.assign(error, { needsSignIn, isOutcomeUnknown: status === undefined || status >= 500 });
}

// beginSignIn takes an optional erasure, which the token then permits and finishSignIn returns.
export async function beginSignIn(erasure) {
  const organization = new URLSearchParams(location.search).get("organization") ?? "";
  const { authorization, url } = await callApi("BeginSignIn", { organization, erasure, url: location.origin + location.pathname });
  sessionStorage.setItem("signIn", JSON.stringify({ authorization, organization, erasure, hash: location.hash }));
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
  return pending.erasure;
}
