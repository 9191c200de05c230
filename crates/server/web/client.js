// Calling the server, and keeping a page fresh.

import { byId, show } from "./dom.js";
import { when } from "./format.js";
import {
  askForToken,
  customer,
  isAccepted,
  noteAccepted,
  refuseToken,
  startSession,
  token,
} from "./session.js";

const REFRESH_MS = 1000;
const READ_TIMEOUT_MS = 5000;
/** The node answers within 40 s, even if the payment is still pending. */
const WRITE_TIMEOUT_MS = 50_000;
/** A request that the node has not seen may still be on its way. The node waits 30 s for a body. */
export const IN_TRANSIT_MS = 35_000;
const MAX_PAGES = 30;
const PARSERS_WORDS = /^Failed to deserialize [^:]*: (\w+: )?| at line \d+ column \d+$/g;

/** The server answered, and said no. */
export class Refused extends Error {
  /** The API's `cause`. @type {string | undefined} */
  reason;

  /** @param {number} status @param {string} message @param {Api.Payment} [earlier] The one that a payment may repeat. */
  constructor(status, message, earlier) {
    super(message);
    this.status = status;
    this.earlier = earlier;
  }

  /** The id of the approval that it waits for, or that has rejected it. @type {string | undefined} */
  approval;
}

/** Nothing has changed yet, but it will if a second person approves. */
export class Awaiting extends Refused {}

/** What the request changes is no longer as it said. */
export class Changed extends Refused {}

/** A second person has said no to the request with this key. */
export class Rejected extends Refused {}

/** @param {string} account */
export const accountPath = (account) => `/v1/accounts/${encodeURIComponent(account)}`;

/** @param {string} path @param {object} [body] Makes it a change. @param {string} [method] @returns {Promise<any>} */
export async function call(path, body, method = "POST") {
  // No header can carry anything else, and the browser's complaint would pass for a silent server.
  if (!/^[ -~]+$/.test(token() ?? "")) throw new Refused(401, "that is not a token");
  const headers = { authorization: `Bearer ${token()}` };
  const how = body
    ? { method, body: JSON.stringify(body), signal: AbortSignal.timeout(WRITE_TIMEOUT_MS) }
    : { signal: AbortSignal.timeout(READ_TIMEOUT_MS) };
  // A page that is closing frees what it has reserved.
  const keepalive = method === "DELETE";
  const response = await fetch(`..${path}`, { headers, keepalive, cache: "no-store", ...how });
  if (response.ok) {
    noteAccepted();
    return response.status === 204 ? undefined : response.json();
  }
  const answer = await response.json().catch(() => undefined);
  const message = answer?.error?.message ?? `the server answered ${response.status}`;
  const { approval: awaited, rejection, code } = answer?.error ?? {};
  if (awaited) throw Object.assign(new Awaiting(response.status, message), { approval: awaited.id });
  if (rejection) throw Object.assign(new Rejected(response.status, message), { approval: rejection });
  if (code === "changed") throw new Changed(response.status, message);
  const refusal = new Refused(response.status, message.replace(PARSERS_WORDS, ""), answer?.earlier);
  throw Object.assign(refusal, { reason: answer?.error?.cause });
}

/**
 * The payments that are pending or in doubt, oldest first.
 * @param {string} path The account's. @param {number} [limit] For each page. @returns {AsyncGenerator<Api.Payment>}
 */
export async function* pendingOf(path, limit = 1000) {
  let after = "";
  do {
    const query = new URLSearchParams({ limit: String(limit), ...(after && { after }) });
    const page = await call(`${path}/payments?${query}`);
    yield* page.payments;
    after = page.next;
  } while (after);
}

/** Newest first. @param {string} path Of a history. @param {Record<string, string>} filter @returns {Promise<Api.Activity[]>} */
export async function searchHistory(path, filter) {
  /** @type {Api.Activity[]} */
  const found = [];
  const query = new URLSearchParams({ ...filter, limit: "1000" });
  for (let read = 0; read < MAX_PAGES; read++) {
    const { entries, next } = await call(`${path}?${query}`);
    found.push(...entries);
    if (!next) break;
    query.set("before", next);
  }
  return found;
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

/** When the last whole refresh began. A page is emptied as it opens, so nothing on screen is older. */
let liveAt = 0;
let wake = () => {};

/** Refreshes without waiting for the next second. */
export const refreshNow = () => wake();

/** @param {() => Promise<void>} refresh */
async function attempt(refresh) {
  const began = Date.now();
  try {
    await refresh();
    liveAt = began;
    show(byId("trouble"));
  } catch (error) {
    // 400 and 404 are for a name that no account has.
    const statuses = customer() && !isAccepted() ? [400, 401, 404] : [401];
    if (error instanceof Refused && statuses.includes(error.status)) return refuseToken();
    if (!isAccepted()) return askForToken(`The token cannot be checked yet: ${explain(error)}.`);
    const age = liveAt ? ` What is shown may be as old as ${when(liveAt)}.` : "";
    show(byId("trouble"), `Not live: ${explain(error)}.${age}`);
  }
  [byId("app").hidden, byId("sign-in").hidden] = [false, true];
}

/**
 * Refreshes every second while the page is in view, and never twice at once.
 * @param {() => Promise<void>} refresh
 */
export async function keepFresh(refresh) {
  startSession(refreshNow);
  addEventListener("hashchange", refreshNow);
  document.addEventListener("visibilitychange", refreshNow);
  for (;;) {
    const woken = new Promise((resolve) => {
      wake = () => resolve(undefined);
      setTimeout(resolve, REFRESH_MS);
    });
    if (token() && !document.hidden) await attempt(refresh);
    await woken;
  }
}
