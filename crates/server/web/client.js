// Signing in, calling the server, and keeping a page fresh. The token lasts as long as the tab.

import { byId, show } from "./dom.js";

const TOKEN = `token for ${location.pathname}`;
const REFRESH_MS = 1000;
const READ_TIMEOUT_MS = 5000;
/** The node answers within 40 s, even if the payment is still pending. */
const WRITE_TIMEOUT_MS = 50_000;

/** The server answered, and said no. */
export class Refused extends Error {
  /** @param {number} status @param {string} message */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/** @param {string} path @param {object} [body] Makes it a POST. @returns {Promise<any>} */
export async function call(path, body) {
  const headers = { authorization: `Bearer ${sessionStorage.getItem(TOKEN)}` };
  const how = body
    ? { method: "POST", body: JSON.stringify(body), signal: AbortSignal.timeout(WRITE_TIMEOUT_MS) }
    : { signal: AbortSignal.timeout(READ_TIMEOUT_MS) };
  const response = await fetch(`..${path}`, { headers, cache: "no-store", ...how });
  if (response.ok) return response.json();
  const answer = await response.json().catch(() => undefined);
  throw new Refused(response.status, answer?.error?.message ?? `the server answered ${response.status}`);
}

/** @param {unknown} error */
export const explain = (error) => (error instanceof Refused ? error.message : "no answer from the server");

/** @param {string} [complaint] */
function signOut(complaint) {
  sessionStorage.removeItem(TOKEN);
  [byId("app").hidden, byId("sign-in").hidden] = [true, false];
  show(byId("complaint"), complaint);
  byId("token").focus();
}

/** A link may carry the token in its fragment, which no server sees. It is taken out of the address at once. */
function takeTokenFromLink() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (!token) return;
  sessionStorage.setItem(TOKEN, token);
  history.replaceState(null, "", location.pathname);
}

/** @param {() => Promise<void>} refresh */
async function attempt(refresh) {
  takeTokenFromLink();
  if (!sessionStorage.getItem(TOKEN)) return byId("sign-in").hidden && signOut();
  try {
    await refresh();
    show(byId("trouble"));
  } catch (error) {
    if (error instanceof Refused && error.status === 401)
      return signOut("That token does not open this page.");
    show(byId("trouble"), `Not live: ${explain(error)}. What is shown may be out of date.`);
  }
  [byId("app").hidden, byId("sign-in").hidden] = [false, true];
}

/**
 * Refreshes every second while the page is in view, and never twice at once.
 * @param {() => Promise<void>} refresh
 */
export async function keepFresh(refresh) {
  let wake = () => {};
  byId("sign-in").addEventListener("submit", (event) => {
    event.preventDefault();
    const input = /** @type {HTMLInputElement} */ (byId("token"));
    sessionStorage.setItem(TOKEN, input.value.trim());
    input.value = "";
    wake();
  });
  byId("sign-out").addEventListener("click", () => {
    sessionStorage.removeItem(TOKEN);
    location.reload();
  });
  addEventListener("hashchange", () => wake());
  document.addEventListener("visibilitychange", () => wake());
  for (;;) {
    const woken = new Promise((resolve) => {
      wake = () => resolve(undefined);
      setTimeout(resolve, REFRESH_MS);
    });
    if (!document.hidden) await attempt(refresh);
    await woken;
  }
}
