// Payments that have left this browser, until their outcome has been seen.
//
// Each is written to local storage before it is sent. So its key outlives a lost answer, a reload and a closed tab,
// and every tab shows it. Signing out leaves little but the key, for which the node tells the rest to its owner.

import { accountPath, Awaiting, call, explain, IN_TRANSIT_MS, Refused, Rejected } from "./client.js";
import { byId, card, el, elWith, onPress, show } from "./dom.js";
import { adviceFor } from "./entries.js";
import { inFull, methodOf, moneyIn, when } from "./format.js";
import { caller, customer, isAccepted } from "./session.js";

const PREFIX = `payment from ${location.pathname} `;
/** In the tab's own storage: the entry whose outcome is beside the form, where a reload would wipe it unseen. */
const TOLD = `outcome at ${location.pathname}`;

/**
 * @typedef {object} Entry
 * @property {string} key
 * @property {string} node The id of the node that it was sent to.
 * @property {number} sentAt
 * @property {string} account Empty once its customer has signed out.
 * @property {number} [owner] Then the mark of that account.
 * @property {number} [by] The mark of the operator who sent it. Nobody else can take its card away from them.
 * @property {number[]} [dismissedBy] The marks of the others who have seen how it ended.
 * @property {string} [approval] The id of the one that it has waited for.
 * @property {Api.Approval} [request] That approval, as it was last read.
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
/** The key of the payment whose outcome is beside the form, if that has kept its card too. @type {string | undefined} */
let toldWithCard;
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

/** A remittance or an atomic payment that has arrived may yet be paid out or come back. @param {Entry} entry */
function mayChange(entry) {
  const { outcome, order, status } = entry.payment ?? {};
  const waits =
    outcome === "arrived" && (order?.payee ? status?.state !== "credited" : order?.mode === "atomic");
  return !isOver(entry) || waits || outcome === "coming_back" || (!!order && !outcome);
}

function stored() {
  const keys = isAccepted() ? Object.keys(localStorage).filter((name) => name.startsWith(PREFIX)) : [];
  return keys
    .toSorted()
    .flatMap((name) => load(name.slice(PREFIX.length)) ?? [])
    .filter((entry) => entry.node === (node ?? entry.node));
}

const readable = () => stored().filter(({ account }) => account && account === (customer() ?? account));

const entries = () => readable().filter(({ key, dismissedBy }) => !dismissedBy?.includes(ownMark(key)));

/** Enough to know an account again, and too little to spell its name. @param {string} key @param {string} account */
const markOf = (key, account) =>
  [...(key + account)].reduce((mark, letter) => (257 * mark + letter.charCodeAt(0)) % 1_000_003, 0);

/** @param {string} key */
const ownMark = (key) => markOf(key, caller);

/** @param {Entry} entry */
const isOwn = ({ key, by }) => by === undefined || by === ownMark(key);

/** @param {string} key */
function dismiss(key) {
  const entry = load(key);
  if (!entry || isOwn(entry)) return forget(key);
  save({ ...entry, dismissedBy: [...(entry.dismissedBy ?? []), ownMark(key)] });
}

/** Takes up what this account left when it signed out. @param {string} account */
function adopt(account) {
  for (const entry of stored()) {
    if (entry.owner === markOf(entry.key, account)) save({ ...entry, account });
  }
}

/** The payer has gone on to something else. */
export function noteOutcomeSeen() {
  sessionStorage.removeItem(TOLD);
  toldWithCard = undefined;
}

function recallOutcome() {
  const told = sessionStorage.getItem(TOLD);
  if (told) save(JSON.parse(told));
  noteOutcomeSeen();
}
recallOutcome();

addEventListener("signout", () => {
  noteOutcomeSeen();
  for (const entry of readable()) {
    const { key, node: to, sentAt, account, owner, by, dismissedBy, approval, refusal } = entry;
    const isCustomers = by === undefined && (customer() || owner !== undefined);
    const whose = isCustomers ? { account: "", owner: markOf(key, account) } : { account, by, dismissedBy };
    if (refusal && !approval && isOwn(entry)) forget(key);
    else save({ key, node: to, sentAt, approval, ...whose });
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
  const entry = {
    key,
    node: node ?? "",
    account,
    order,
    sentAt: Date.now(),
    by: customer() ? undefined : ownMark(key),
  };
  try {
    save(entry);
  } catch {
    throw new Refused(0, "the browser cannot store the payment's key, so nothing was sent");
  }
  const error = await post(entry);
  const payment = load(key)?.payment;
  // A browser may repeat a request by itself, and a busy node has not looked at the key.
  const isRefused = !payment && error instanceof Refused && error.status < 500 && error.status !== 429;
  if (isRefused)
    update(key, {
      refusal: explain(error),
      awaitsApproval: error instanceof Awaiting,
      approval: error.approval,
    });
  const isAwaitedElsewhere = watched.delete(key) || document.hidden || byId("pay-page").hidden;
  // A repeat is asked about beside the form.
  const isRepeat = isRefused && error.earlier;
  const isFinal = isRefused ? !(error instanceof Awaiting) : hasEnded(payment);
  if (isRepeat || (isFinal && !isAwaitedElsewhere)) {
    if (!isRepeat && load(key)?.account) sessionStorage.setItem(TOLD, JSON.stringify(load(key)));
    forget(key);
  } else if (hasEnded(payment)) toldWithCard = key;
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

/** Only an operator may. @param {string | undefined} id @returns {Promise<Api.Approval | undefined>} */
const readApproval = async (id) =>
  customer() ? undefined : call(`/v1/approvals/${id}`).catch(() => undefined);

/** @param {Entry} entry */
async function lookUp(entry) {
  const [{ key }, askedAt] = [entry, Date.now()];
  try {
    update(key, { payment: await read(entry) });
  } catch (error) {
    const refusal = explain(error);
    const approval = (error instanceof Refused && error.approval) || entry.approval;
    if (error instanceof Awaiting) {
      const request = entry.request ?? (await readApproval(approval));
      return update(key, { refusal, awaitsApproval: true, approval, request });
    }
    if (error instanceof Rejected || (approval && error instanceof Refused && error.status === 404)) {
      const [unapproved, request] = /** @type {const} */ ([
        error instanceof Rejected ? "rejected" : "lapsed",
        await readApproval(approval),
      ]);
      return update(key, { refusal, awaitsApproval: false, unapproved, approval, request });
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
  const told = toldWithCard && load(toldWithCard)?.payment;
  if (toldWithCard) show(byId("outcome"), told && describe(told));
  showOutbox();
}

/** @param {Entry} entry */
function news({ key, order, payment, refusal, awaitsApproval, unapproved, request, isLost, trouble }) {
  if (payment) return describe(payment);
  const [deadline, by] = [request && when(request.expires_at), request?.decided_by];
  if (awaitsApproval)
    return el(
      "span.warn",
      "It will be paid once it is approved",
      deadline && `, if that is before ${deadline}`,
      `: ${refusal}.`,
    );
  if (unapproved === "rejected")
    return el("span.bad", "It was rejected", by && ` by ${by}`, ", and nothing has been paid.");
  if (request?.state === "expired")
    return el(
      "span.bad",
      `It expired at ${deadline} without approval, and nothing has been paid. Get a new quote to try again.`,
    );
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
    !order && entry.request && el("p.memo", entry.request.summary),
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
    if (error instanceof Awaiting)
      update(key, { refusal: explain(error), awaitsApproval: true, approval: error.approval });
    if (error instanceof Refused && (error.earlier || error.reason === "quote_expired")) {
      update(key, { refusal: explain(error) });
    }
    showOutbox();
  },
  async discard(key) {
    const entry = load(key);
    if (entry) await lookUp(entry);
    const latest = load(key);
    if (latest?.isLost && !latest.payment) dismiss(key);
    showOutbox();
  },
  dismiss(key) {
    dismiss(key);
    showOutbox();
  },
});

addEventListener("storage", showOutbox);
