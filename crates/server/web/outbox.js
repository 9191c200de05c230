// Payments that have left this browser, until their outcome has been seen.
//
// Each is written to local storage before it is sent. So its key outlives a lost answer, a reload and a closed tab,
// and every tab shows it. Signing out leaves little but the key, for which the node tells the rest to its owner.

import { accountPath, Awaiting, call, explain, Refused, Rejected } from "./client.js";
import { byId, card, el, elWith, onPress, show } from "./dom.js";
import { adviceFor } from "./entries.js";
import { inFull, methodOf, moneyIn, when } from "./format.js";
import { customer, isAccepted } from "./session.js";

const PREFIX = `payment from ${location.pathname} `;
/** A request that the node has not seen may still be on its way. The node waits 30 s for a body. */
const IN_TRANSIT_MS = 35_000;
/** In the tab's own storage: the entry whose outcome is beside the form, where a reload would wipe it unseen. */
const TOLD = `outcome at ${location.pathname}`;

/**
 * @typedef {object} Entry
 * @property {string} key
 * @property {string} node The id of the node that it was sent to.
 * @property {number} sentAt
 * @property {string} account Empty once its customer has signed out.
 * @property {number} [owner] Then the mark of that account.
 * @property {Api.NewPayment} [order] It does not outlast a sign-out.
 * @property {Api.Payment} [payment] As the node last gave it.
 * @property {string} [refusal] Why the node did not take it.
 * @property {boolean} [awaitsApproval] It will yet be paid, if a second person says so.
 * @property {"rejected" | "lapsed"} [unapproved] How that wait ended, if not in a payment.
 * @property {boolean} [isLost] The node had no record of it, long after it was sent.
 * @property {string} [trouble] Why the last send had no outcome.
 */

/** Another node may be given this one's address, and must not be sent its payments. @type {string | undefined} */
let node;
/** The keys that this tab is sending now. @type {Set<string>} */
const sending = new Set();
/** Those that someone has seen wait, in any tab. Their cards stay to say how they ended. @type {Set<string>} */
const watched = new Set();
/** What this tab knows of the entries that a sign-out has left. @type {Map<string, Entry>} */
const adopted = new Map();
const otherTabs = new BroadcastChannel(PREFIX);
otherTabs.addEventListener("message", ({ data: key }) => sending.has(key) && watched.add(key));

/** @param {string} key @returns {Entry | undefined} */
function load(key) {
  const stored = localStorage.getItem(PREFIX + key);
  return stored ? (adopted.get(key) ?? { ...JSON.parse(stored), key }) : undefined;
}
/** What a sign-out has removed is never stored again, since this tab may be closed without one. @param {Entry} entry */
function save(entry) {
  const { key, node: to, sentAt, owner } = entry;
  if (owner !== undefined) adopted.set(key, entry);
  const kept = owner === undefined ? entry : { key, node: to, sentAt, account: "", owner };
  localStorage.setItem(PREFIX + key, JSON.stringify(kept));
}
/** @param {string} key */
const forget = (key) => localStorage.removeItem(PREFIX + key);
/** @param {Entry} entry */
const pathOf = ({ account }) => `${accountPath(account)}/payments`;
/** @param {Entry} entry */
const orderOf = ({ order, payment }) => order ?? payment?.order;

/** @param {Api.Payment | undefined} payment @returns {payment is Api.Payment} */
const hasEnded = (payment) => !!payment && payment.state !== "pending" && !(Number(payment.in_doubt) > 0);

/** @param {Entry} entry */
const isOver = ({ payment, refusal, awaitsApproval }) =>
  payment ? hasEnded(payment) : !!refusal && !awaitsApproval;

/** A remittance that has arrived may yet be paid out or come back. @param {Entry} entry */
function mayChange(entry) {
  const { outcome, order, status } = entry.payment ?? {};
  const waits = outcome === "arrived" && !!order?.payee && status?.state !== "credited";
  return !isOver(entry) || waits || outcome === "coming_back" || (!!order && !outcome);
}

function stored() {
  const keys = isAccepted() ? Object.keys(localStorage).filter((name) => name.startsWith(PREFIX)) : [];
  return keys
    .toSorted()
    .flatMap((name) => load(name.slice(PREFIX.length)) ?? [])
    .filter((entry) => entry.node === (node ?? entry.node));
}

const entries = () => stored().filter(({ account }) => account && account === (customer() ?? account));

/** Enough to know an account again, and too little to spell its name. @param {string} key @param {string} account */
const markOf = (key, account) =>
  [...(key + account)].reduce((mark, letter) => (257 * mark + letter.charCodeAt(0)) % 1_000_003, 0);

/** Takes up what this account left when it signed out. @param {string} account */
function adopt(account) {
  for (const entry of stored()) {
    if (entry.owner === markOf(entry.key, account)) save({ ...entry, account });
  }
}

/** The payer has gone on to something else. */
export const noteOutcomeSeen = () => sessionStorage.removeItem(TOLD);

function recallOutcome() {
  const told = sessionStorage.getItem(TOLD);
  if (told) save(JSON.parse(told));
  noteOutcomeSeen();
}
recallOutcome();

addEventListener("signout", () => {
  noteOutcomeSeen();
  for (const { key, node: to, sentAt, account, owner, refusal, awaitsApproval } of entries()) {
    const whose =
      customer() || owner !== undefined ? { account: "", owner: markOf(key, account) } : { account };
    if (refusal && !awaitsApproval) forget(key);
    else save({ key, node: to, sentAt, ...whose });
  }
});

/**
 * A late answer brings back neither what was dismissed nor what a sign-out removed, and undoes no outcome.
 * @param {string} key @param {Partial<Entry>} news
 */
function update(key, news) {
  const entry = load(key);
  if (!entry?.account || !isAccepted()) return;
  if (!isOver(entry) || (mayChange(entry) && hasEnded(news.payment))) save({ ...entry, ...news });
}

/** Whether a payment that may be between these two has an outcome that nobody has seen. @param {string} account @param {string} to */
export function isOutstanding(account, to) {
  adopt(account);
  // The node itself asks about a repeat of one that waits.
  const mayHavePaid = entries().filter((it) => it.payment || !(it.awaitsApproval || it.unapproved));
  return mayHavePaid.some((entry) => entry.account === account && (orderOf(entry)?.to ?? to) === to);
}

/** @param {Api.Payment} payment */
export function describe(payment) {
  const { state, outcome, status, sent, delivered, in_doubt, failure, order } = payment;
  const [cost, arrived] = [inFull(sent, order.from), moneyIn(delivered, methodOf(order.to))];
  if (outcome === "coming_back" || outcome === "back" || outcome === "given_up") {
    const restored = payment.return?.restored;
    const end = restored ? `and ${inFull(restored, order.from)} is back` : "which is on its way back";
    const stopped = failure ? `Nothing arrived: ${failure.message}` : "It was returned";
    const what = status?.receipt.state === "cancelled" ? "It was cancelled" : stopped;
    return el("span.bad", `${what}. It took ${cost}, ${end}.`);
  }
  if (state === "complete") return el("span.good", `Paid ${cost}, and `, arrived, " arrived.");
  if (state === "pending") return el("span.warn", "It is still pending.");
  return el(
    "span.bad",
    `The payment is ${state}${failure ? `: ${failure.message}` : ""}. It cost `,
    moneyIn(sent, order.from),
    Number(delivered) > 0 && [", and ", arrived, " arrived"],
    ".",
    Number(in_doubt) > 0 && [" Another ", moneyIn(in_doubt, order.from), " is in doubt."],
    ` ${adviceFor(payment)}`,
  );
}

/** Gives the error, if there was one. @param {Entry} entry */
async function post(entry) {
  const { key } = entry;
  sending.add(key);
  try {
    update(key, { payment: await call(pathOf(entry), entry.order) });
  } catch (error) {
    update(key, { trouble: explain(error) });
    return error;
  } finally {
    sending.delete(key);
  }
}

/**
 * Gives the payment if it has ended, and throws if it was refused. Its card stays unless the caller's word is the only
 * one that anybody waits for.
 * @param {string} account @param {Api.NewPayment} order
 */
export async function send(account, order) {
  const { key } = order;
  const entry = { key, node: node ?? "", account, order, sentAt: Date.now() };
  try {
    save(entry);
  } catch {
    throw new Refused(0, "the browser cannot store the payment's key, so nothing was sent");
  }
  const error = await post(entry);
  const payment = load(key)?.payment;
  // A browser may repeat a request by itself, and a busy node has not looked at the key.
  const isRefused = !payment && error instanceof Refused && error.status < 500 && error.status !== 429;
  if (isRefused) update(key, { refusal: explain(error), awaitsApproval: error instanceof Awaiting });
  const isAwaitedElsewhere = watched.delete(key) || document.hidden || byId("pay-page").hidden;
  // A repeat is asked about beside the form.
  const isRepeat = isRefused && error.earlier;
  const isFinal = isRefused ? !(error instanceof Awaiting) : hasEnded(payment);
  if (isRepeat || (isFinal && !isAwaitedElsewhere)) {
    if (!isRepeat && load(key)?.account) sessionStorage.setItem(TOLD, JSON.stringify(load(key)));
    forget(key);
  }
  showOutbox();
  if (isRefused && isFinal) throw error;
  if (hasEnded(payment)) return payment;
  byId("outbox").scrollIntoView();
}

/** @param {Entry} entry @returns {Promise<Api.Payment>} */
const read = (entry) => call(`${pathOf(entry)}/${encodeURIComponent(entry.key)}`);

/** The outcome beside the form has no card, but must not go stale either. */
async function followOutcome() {
  const told = sessionStorage.getItem(TOLD);
  /** @type {Entry | undefined} */
  const entry = told ? JSON.parse(told) : undefined;
  const payment = entry && mayChange(entry) && (await read(entry).catch(() => undefined));
  if (!payment || sessionStorage.getItem(TOLD) !== told) return;
  sessionStorage.setItem(TOLD, JSON.stringify({ ...entry, payment }));
  show(byId("outcome"), describe(payment));
}

/** @param {Entry} entry */
async function lookUp(entry) {
  const [{ key }, askedAt] = [entry, Date.now()];
  try {
    update(key, { payment: await read(entry) });
  } catch (error) {
    const refusal = explain(error);
    if (error instanceof Awaiting) return update(key, { refusal, awaitsApproval: true });
    if (
      error instanceof Rejected ||
      (entry.awaitsApproval && error instanceof Refused && error.status === 404)
    ) {
      const unapproved = error instanceof Rejected ? "rejected" : "lapsed";
      return update(key, { refusal, awaitsApproval: false, unapproved });
    }
    const isLate = askedAt - (load(key)?.sentAt ?? askedAt) > IN_TRANSIT_MS;
    update(key, { isLost: isLate && error instanceof Refused && error.status === 404 });
  }
}

/** Only reads. Nothing is sent again unless someone asks for that. @param {string} id The node's. */
export async function followOutbox(id) {
  node = id;
  const own = customer();
  if (own) adopt(own);
  await Promise.all([followOutcome(), ...entries().filter(mayChange).map(lookUp)]);
  showOutbox();
}

/** @param {Entry} entry */
function news({ key, order, payment, refusal, awaitsApproval, unapproved, isLost, trouble }) {
  if (payment) return describe(payment);
  if (awaitsApproval) return el("span.warn", `It will be paid once it is approved: ${refusal}.`);
  if (unapproved === "rejected") return el("span.bad", "It was rejected, and nothing has been paid.");
  if (unapproved)
    return el("span.bad", "It no longer waits for approval, and the node has no record of paying it.");
  if (refusal) return el("span.bad", `It was refused, and nothing has been paid: ${refusal}.`);
  if (sending.has(key)) return el("span.warn", "It is being sent.");
  if (isLost) return el("span.warn", "The node has no record of it, so nothing has been paid.");
  const repeat = order && " Sending it again cannot pay it twice.";
  return el("span.warn", `The outcome is unknown${trouble ? `: ${trouble}` : ""}.`, repeat);
}

/** @param {Entry} entry */
function entryCard(entry) {
  const [{ key, account, sentAt, payment, refusal, isLost }, order] = [entry, orderOf(entry)];
  /** @param {string} text @param {string} action */
  const button = (text, action) => elWith("button", { name: action, value: key }, text);
  const isUnknown = !payment && !refusal && !sending.has(key);
  return card(
    [
      order ? `Payment of ${inFull(order.amount, order.from)}` : "Payment",
      el("span.note", `sent at ${when(sentAt)}`),
    ],
    el(
      "p",
      `From ${account}`,
      order && [` in ${order.from} to `, el("code", order.to), " ", el("bdi.note", order.memo)],
    ),
    el("p", "Key ", el("code", key)),
    el("p", news(entry)),
    isUnknown && !!node && !!entry.order && button("Send again", "resend"),
    isUnknown && isLost && button("Discard", "discard"),
    isOver(entry) && button("Dismiss", "dismiss"),
  );
}

export function showOutbox() {
  const shown = entries();
  show(byId("outbox"), shown.map(entryCard));
  if (document.hidden) return;
  for (const { key, payment } of shown.filter((entry) => !isOver(entry))) {
    if (!sending.has(key)) otherTabs.postMessage(key);
    else if (payment) watched.add(key);
  }
}

onPress(byId("outbox"), {
  async resend(key) {
    const entry = load(key);
    if (!entry?.order) return;
    update(key, { sentAt: Date.now(), isLost: false });
    const answered = post(entry);
    showOutbox();
    const error = await answered;
    // The node has found no payment under the key, and would refuse one that is still in transit in the same way.
    if (error instanceof Awaiting) update(key, { refusal: explain(error), awaitsApproval: true });
    if (error instanceof Refused && (error.earlier || error.reason === "quote_expired")) {
      update(key, { refusal: explain(error) });
    }
    showOutbox();
  },
  async discard(key) {
    const entry = load(key);
    if (entry) await lookUp(entry);
    const latest = load(key);
    if (latest?.isLost && !latest.payment) forget(key);
    showOutbox();
  },
  dismiss(key) {
    forget(key);
    showOutbox();
  },
});

addEventListener("storage", showOutbox);
