// Payments that have left this browser, until their outcome has been seen.
//
// Each is written to local storage before it is sent. So its key outlives a lost answer, a reload and a closed tab,
// and every tab shows it.

import { accountPath, call, customer, explain, Refused } from "./client.js";
import { byId, card, el, elWith, show } from "./dom.js";
import { inFull, methodOf, moneyIn, when } from "./format.js";

const PREFIX = `payment from ${location.pathname} `;
/** A request that the node has not seen may still be on its way. The node waits 30 s for a body. */
const IN_TRANSIT_MS = 35_000;

/**
 * @typedef {object} Entry
 * @property {string} node The id of the node that it was sent to.
 * @property {string} account
 * @property {Api.NewPayment} order
 * @property {number} sentAt
 * @property {Api.Payment} [payment] As the node last gave it.
 * @property {boolean} [isLost] The node had no record of it, long after it was sent.
 * @property {string} [trouble] Why the last send had no outcome.
 */

/** Another node may be given this one's address, and must not be sent its payments. @type {string | undefined} */
let node;
/** The keys that this tab is sending now. @type {Set<string>} */
const sending = new Set();

/** @param {string} key @returns {Entry | null} */
const load = (key) => JSON.parse(localStorage.getItem(PREFIX + key) ?? "null");
/** @param {Entry} entry */
const save = (entry) => localStorage.setItem(PREFIX + entry.order.key, JSON.stringify(entry));
/** @param {string} key */
const forget = (key) => localStorage.removeItem(PREFIX + key);
/** @param {Entry} entry */
const pathOf = ({ account }) => `${accountPath(account)}/payments`;

/** @param {Api.Payment | undefined} payment @returns {payment is Api.Payment} */
const hasEnded = (payment) => !!payment && payment.state !== "pending" && !(Number(payment.in_doubt) > 0);

function entries() {
  const keys = Object.keys(localStorage).filter((name) => name.startsWith(PREFIX));
  return keys
    .flatMap((name) => load(name.slice(PREFIX.length)) ?? [])
    .filter((entry) => entry.node === (node ?? entry.node) && entry.account === (customer() ?? entry.account))
    .toSorted((one, other) => one.order.key.localeCompare(other.order.key));
}

/** A late answer neither brings back what was dismissed nor undoes an outcome. @param {string} key @param {Partial<Entry>} news */
function update(key, news) {
  const entry = load(key);
  if (entry && !hasEnded(entry.payment)) save({ ...entry, ...news });
}

/** Whether a payment between these two has an outcome that nobody has seen. @param {string} account @param {string} to */
export const isOutstanding = (account, to) =>
  entries().some((entry) => entry.account === account && entry.order.to === to);

/** @param {Api.Payment} payment */
export function describe({ state, sent, delivered, in_doubt, failure, order }) {
  const [cost, arrived] = [inFull(sent, order.from), moneyIn(delivered, methodOf(order.to))];
  if (state === "complete") return el("span.good", `Paid ${cost}, and `, arrived, " arrived.");
  if (state === "pending") return el("span.warn", "It is still pending.");
  return el(
    "span.bad",
    `The payment is ${state}${failure ? `: ${failure.message}` : ""}. It cost `,
    moneyIn(sent, order.from),
    Number(delivered) > 0 && [", and ", arrived, " arrived"],
    ".",
    Number(in_doubt) > 0 && [" Another ", moneyIn(in_doubt, order.from), " is in doubt."],
    failure?.advice && ` ${failure.advice}`,
  );
}

/** Gives the error, if there was one. @param {Entry} entry */
async function post(entry) {
  const { key } = entry.order;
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
 * Gives the payment if it has ended, and throws if it was refused. Otherwise it stays on screen.
 * @param {string} account @param {Api.NewPayment} order
 */
export async function send(account, order) {
  const entry = { node: node ?? "", account, order, sentAt: Date.now() };
  try {
    save(entry);
  } catch {
    throw new Refused(0, "the browser cannot store the payment's key, so nothing was sent");
  }
  const error = await post(entry);
  const payment = load(order.key)?.payment;
  // A browser may repeat a request by itself, and a busy node has not looked at the key.
  const isRefused = !payment && error instanceof Refused && error.status < 500 && error.status !== 429;
  if (isRefused || hasEnded(payment)) forget(order.key);
  showOutbox();
  if (isRefused) throw error;
  if (hasEnded(payment)) return payment;
  byId("outbox").scrollIntoView();
}

/** @param {Entry} entry */
async function lookUp(entry) {
  const [{ key }, askedAt] = [entry.order, Date.now()];
  try {
    update(key, { payment: await call(`${pathOf(entry)}/${encodeURIComponent(key)}`) });
  } catch (error) {
    const isLate = askedAt - (load(key)?.sentAt ?? askedAt) > IN_TRANSIT_MS;
    update(key, { isLost: isLate && error instanceof Refused && error.status === 404 });
  }
}

/** Only reads. Nothing is sent again unless someone asks for that. @param {string} id The node's. */
export async function followOutbox(id) {
  node = id;
  const open = entries().filter(({ payment }) => !hasEnded(payment));
  await Promise.all(open.map(lookUp));
  showOutbox();
}

/** @param {Entry} entry */
function entryCard({ account, order, sentAt, payment, isLost, trouble }) {
  /** @param {string} text @param {string} action */
  const button = (text, action) => elWith("button", { name: action, value: order.key }, text);
  const isUnknown = !payment && !sending.has(order.key);
  const unknown = isLost
    ? "The node has no record of it, so nothing has been paid."
    : `The outcome is unknown${trouble ? `: ${trouble}` : ""}. Sending it again cannot pay it twice.`;
  return card(
    [`Payment of ${inFull(order.amount, order.from)}`, el("span.note", `sent at ${when(sentAt)}`)],
    el("p", `From ${account} in ${order.from} to `, el("code", order.to), " ", el("bdi.note", order.memo)),
    el("p", "Key ", el("code", order.key)),
    el("p", payment ? describe(payment) : el("span.warn", isUnknown ? unknown : "It is being sent.")),
    isUnknown && !!node && button("Send again", "resend"),
    isUnknown && isLost && button("Discard", "discard"),
    hasEnded(payment) && button("Dismiss", "dismiss"),
  );
}

export const showOutbox = () => show(byId("outbox"), entries().map(entryCard));

byId("outbox").addEventListener("click", async ({ target }) => {
  if (!(target instanceof HTMLButtonElement)) return;
  const [action, key, entry] = [target.name, target.value, load(target.value)];
  if (entry && action === "resend") {
    update(key, { sentAt: Date.now(), isLost: false });
    const answered = post(entry);
    showOutbox();
    await answered;
  } else if (entry && action === "discard") {
    await lookUp(entry);
    const latest = load(key);
    if (latest?.isLost && !latest.payment) forget(key);
  } else {
    forget(key);
  }
  showOutbox();
});

addEventListener("storage", showOutbox);
