// Signing in, calling the server, and keeping a page fresh. The token lasts as long as the tab.

import { byId, show } from "./dom.js";
import { when } from "./format.js";

const TOKEN = `token for ${location.pathname}`;
const ACCOUNT = `account for ${location.pathname}`;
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

/** The account whose own token is signed in. An operator has none. */
export const customer = () => sessionStorage.getItem(ACCOUNT) || undefined;

/** @param {string} account */
export const accountPath = (account) => `/v1/accounts/${encodeURIComponent(account)}`;

/** @param {string} path @param {object} [body] Makes it a change. @param {string} [method] @returns {Promise<any>} */
export async function call(path, body, method = "POST") {
  const headers = { authorization: `Bearer ${sessionStorage.getItem(TOKEN)}` };
  const how = body
    ? { method, body: JSON.stringify(body), signal: AbortSignal.timeout(WRITE_TIMEOUT_MS) }
    : { signal: AbortSignal.timeout(READ_TIMEOUT_MS) };
  const response = await fetch(`..${path}`, { headers, cache: "no-store", ...how });
  if (response.ok) return response.status === 204 ? undefined : response.json();
  const answer = await response.json().catch(() => undefined);
  throw new Refused(response.status, answer?.error?.message ?? `the server answered ${response.status}`);
}

/** @param {unknown} error */
export const explain = (error) => (error instanceof Refused ? error.message : "no answer from the server");

/** Where a point separates thousands, 150.000 is a thousand times what the node would read. @param {string} amount */
export function refuseAmbiguous(amount) {
  if (!/^[1-9]\d{0,2}\.\d{3}$/.test(amount)) return;
  const advice = `write ${amount.replace(".", "")}, or ${amount}0 if the point is a decimal point`;
  throw new Refused(400, `${amount} may have a thousands separator: ${advice}`);
}

/** For a name that is still being typed. @param {unknown} error @returns {undefined} */
export function ignoreUnknownName(error) {
  if (!(error instanceof Refused && [400, 404].includes(error.status))) throw error;
}

/** @param {string} [complaint] */
function signOut(complaint) {
  sessionStorage.removeItem(TOKEN);
  [byId("app").hidden, byId("sign-in").hidden] = [true, false];
  show(byId("complaint"), complaint);
  byId("token").focus();
}

/** Whether the page holds what some token has read. */
let hasShown = false;
let liveAt = 0;
let wake = () => {};

/** Refreshes without waiting for the next second. */
export const refreshNow = () => wake();

/** @param {string} token @param {string} account */
function signIn(token, account) {
  sessionStorage.setItem(TOKEN, token);
  sessionStorage.setItem(ACCOUNT, account);
  // Nothing that one token has read may be left for the next.
  if (hasShown) location.reload();
}

/** A link may carry the token in its fragment, which no server sees. It is taken out of the address at once. */
function takeTokenFromLink() {
  const link = new URLSearchParams(location.hash.slice(1));
  const token = link.get("token");
  if (!token) return;
  history.replaceState(null, "", location.pathname);
  signIn(token, link.get("account") ?? "");
}

/** @param {() => Promise<void>} refresh */
async function attempt(refresh) {
  takeTokenFromLink();
  if (!sessionStorage.getItem(TOKEN)) return byId("sign-in").hidden && signOut();
  try {
    await refresh();
    liveAt = Date.now();
    show(byId("trouble"));
  } catch (error) {
    // 400 and 404 are for a name that no account has.
    const statuses = customer() && !liveAt ? [400, 401, 404] : [401];
    if (error instanceof Refused && statuses.includes(error.status))
      return signOut(`That token does not open ${customer() ? "that account" : "this page"}.`);
    const age = liveAt ? ` What is shown may be as old as ${when(liveAt)}.` : "";
    show(byId("trouble"), `Not live: ${explain(error)}.${age}`);
  }
  [byId("app").hidden, byId("sign-in").hidden, hasShown] = [false, true, true];
}

/**
 * Refreshes every second while the page is in view, and never twice at once.
 * @param {() => Promise<void>} refresh
 */
export async function keepFresh(refresh) {
  const form = /** @type {HTMLFormElement} */ (byId("sign-in"));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const [token, account] = [byId("token"), byId("owner")].map(
      (it) => /** @type {HTMLInputElement | null} */ (it)?.value.trim() ?? "",
    );
    form.reset();
    signIn(token, account);
    wake();
  });
  byId("sign-out").addEventListener("click", () => {
    sessionStorage.removeItem(TOKEN);
    location.reload();
  });
  addEventListener("hashchange", refreshNow);
  document.addEventListener("visibilitychange", refreshNow);
  for (;;) {
    const woken = new Promise((resolve) => {
      wake = () => resolve(undefined);
      setTimeout(resolve, REFRESH_MS);
    });
    if (!document.hidden) await attempt(refresh);
    await woken;
  }
}
