// What each kind of entry in a history shows: in its row, and in full.

import { isConsoles } from "./dialog.js";
import { el } from "./dom.js";
import {
  assetOf,
  duration,
  fromUnits,
  inFull,
  methodOf,
  REJECTS,
  sixDigits,
  toUnits,
  when,
} from "./format.js";
import { nameOf, payee } from "./names.js";

/** @typedef {import("./dom.js").Child} Child */

/**
 * @typedef {object} Entry
 * @property {string} id Apart from every other in the account.
 * @property {number} at
 * @property {number} [changedAt] A history lists it by its last change.
 * @property {string} kind
 * @property {string} state
 * @property {string} method
 * @property {Api.Amount} amount
 * @property {"+" | "−" | ""} sign Empty if the amount did not move.
 * @property {string} text Written by a payer or an operator.
 * @property {Child} [party]
 * @property {Api.PayeeDetails} [payee]
 * @property {Api.Payment} [remittance] If its sender may have something to do about it.
 * @property {[string, Child | Child[]][]} details Amounts here are exact.
 */

/** @param {string | null} text */
const code = (text) => text && el("code", text);

/** @param {Api.Attempt} attempt */
function attemptItem({ at, count, took_ms: took, route, refused_by: by, code, message }) {
  const hops = route.flatMap(({ node }, index) => [index ? " → " : ", by ", nameOf(node)]);
  const end = code ? [`${code} from `, by ? nameOf(by) : "this node", ": ", el("bdi", message)] : "Delivered";
  const time = took !== undefined && `, ${count > 1 ? "at most " : ""}${duration(took)}`;
  return el("li", el("div.note", when(at), count > 1 && `, ${count} times`, time, hops), end);
}

/** Any key may be a row's. Its file would not see a payment from here, and this entry does not show the file's tries. */
const LEFT_TO_ITS_SENDER =
  "It was not sent from the console, and a later try may have paid it. Repeat it only where it was sent. " +
  "For a row of a file, run that with --retry-failed, or cancel the row with tallow payment --cancel before you pay it another way.";

/** What to do about one that fell short. The node's words are for programs, which have keys and modes. @param {Api.Payment} payment */
export function adviceFor({ state, outcome, order, sent: paid, delivered, outside_asset, failure }) {
  if (outcome === "arrived" || outcome === "paid_out") return "";
  if (outcome === "in_doubt" || outcome === "given_up")
    return "Do not pay again until the receiver has told you how much arrived.";
  if (outcome === "coming_back") return "The receiver gets nothing, and what was sent is on its way back.";
  const isOwn = isConsoles(order.key);
  if (outcome === "back")
    return isOwn
      ? "The receiver got nothing. Get a new quote to try again."
      : `This try came back. ${LEFT_TO_ITS_SENDER}`;
  // A refund or a return is asked for again, and must not be finished by hand.
  if (failure?.next_step === "ask_again") return failure.advice;
  if (failure?.next_step === "do_not_pay") return failure.advice.replace("under a new key", "again");
  // The amount of an order for an exact sum is only a limit.
  const { exact } = order.minimum;
  const rest = exact
    ? inFull(fromUnits(toUnits(exact) - toUnits(delivered)), outside_asset ?? methodOf(order.to))
    : inFull(fromUnits(toUnits(order.amount) - toUnits(paid)), order.from);
  if (state === "partial") return `Do not pay all of it again: only ${rest} is left to pay.`;
  if (!failure?.advice) return "";
  if (failure.next_step === "find_out")
    return isOwn ? failure.advice : `${failure.advice} ${LEFT_TO_ITS_SENDER}`;
  if (!isOwn) return LEFT_TO_ITS_SENDER;
  if (failure.code === "F04") return "Get a new quote, and allow more under it if the price keeps moving.";
  if (failure.code === "R01") return "Pay a larger amount.";
  return "Get a new quote to try again, later or for less.";
}

/** Anybody can write the memo that names a plain payment, so only the money counts. The rest is the cost of both ways. */
const WHOLE_RETURN = 0.9;

/** A remittance's status says more than that it arrived. @param {Api.Payment} payment */
function fateOf({ state, outcome, status, sent, fee, paid_back: paidBack }) {
  if (paidBack && outcome === "arrived")
    return Number(paidBack) >= WHOLE_RETURN * (Number(sent) - Number(fee)) ? "returned" : "partly returned";
  if (outcome === "coming_back") return "returning";
  if (outcome === "given_up") return "given up";
  if (outcome === "back") return status?.state === "cancelled" ? "cancelled" : "returned";
  return status?.state.replace("_", " ") ?? state;
}

/** @param {Api.Payment} payment @returns {Entry} */
function sent(payment) {
  const {
    order,
    at,
    id,
    state,
    sent,
    delivered,
    fee,
    minimum,
    in_doubt,
    failure,
    attempt_log: attempts = [],
    outside_asset,
  } = payment;
  const [method, target] = [order.from, outside_asset ?? methodOf(order.to)];
  const { status, return: back } = payment;
  const hasPaid = state !== "pending" && Number(sent) > 0;
  const rate = Number(delivered) / (Number(sent) - Number(fee));
  return {
    id: `sent ${order.key}`,
    at,
    kind: "Sent",
    state: fateOf(payment),
    method,
    party: payee(order.to),
    payee: order.payee,
    changedAt: Math.max(payment.ended_at ?? at, status?.receipt.at ?? at),
    remittance: order.payee || back ? payment : undefined,
    // A pending payment may have been sent from elsewhere, and its key is how to find it there.
    text: state === "pending" ? `${order.memo} (key ${order.key})` : order.memo,
    ...(hasPaid ? { amount: sent, sign: "−" } : { amount: order.amount, sign: "" }),
    details: [
      ["To", code(order.to)],
      ["Payee", payeeOf(order.payee)],
      ["The receiver says", status && wordOf(status.receipt)],
      [
        "Come back so far",
        back &&
          !back.restored &&
          `${inFull(back.came_back, method)}, of at least ${inFull(back.minimum, method)}`,
      ],
      ["Given back", back?.restored && inFull(back.restored, method)],
      ["Paid back, by payments whose memo names it", payment.paid_back && inFull(payment.paid_back, method)],
      ["Amount asked", inFull(order.amount, method)],
      [state === "pending" ? "Paid so far" : "Paid", inFull(sent, method)],
      ["Fee, included", hasPaid && (Number(fee) > 0 ? inFull(fee, method) : "none")],
      ["Rate", hasPaid && rate > 0 && `1 ${assetOf(method)} = ${sixDigits(rate)} ${assetOf(target)}`],
      ["Arrived", inFull(delivered, target)],
      ["Minimum", minimum && inFull(minimum, target)],
      ["In doubt", Number(in_doubt) > 0 && inFull(in_doubt, method)],
      ["Why it stopped", failure && `${failure.message} (${failure.code} ${REJECTS[failure.code] ?? ""})`],
      ["What to do", state !== "pending" && adviceFor(payment)],
      ["Ended", payment.ended_at && `${when(payment.ended_at)}, after ${duration(payment.ended_at - at)}`],
      ["Attempts", attempts.length > 0 && el("ol", attempts.map(attemptItem))],
      ["Key", code(order.key)],
      ["Id", code(id)],
    ],
  };
}

/** It follows the amount that has come. @param {Api.Whole & { method: string }} it @param {boolean} isArriving */
export function shortfallOf({ short, intended, method }, isArriving) {
  const whole = intended ? inFull(intended, method) : "the whole payment";
  return short && el("div.warn", isArriving ? `so far, of ${whole}` : `fell short of ${whole}`);
}

/** @param {NonNullable<Api.Activity["received"]>} receipt @returns {Entry} */
function received(receipt) {
  const { at, id, method, delivered, withheld = "0", memo, invoice, payer, return_address: from } = receipt;
  const amount = fromUnits(toUnits(delivered) - toUnits(withheld));
  return {
    id: `received ${id ?? `${at} ${delivered}`}`,
    at,
    kind: "Received",
    state: !receipt.short ? "complete" : receipt.closed ? "partial" : "arriving",
    method,
    amount,
    sign: "+",
    text: memo,
    party: from && payee(from),
    payee: receipt.payee,
    details: [
      ["Arrived", [inFull(delivered, method), shortfallOf(receipt, !receipt.closed)]],
      [
        receipt.payee ? "Kept apart" : "Kept apart by screening",
        Number(withheld) > 0 && inFull(withheld, method),
      ],
      ["Payer, by its own word", payerOf({ payer })],
      ["Payee", payeeOf(receipt.payee)],
      ["Return address", code(from)],
      ["Invoice", code(invoice)],
      ["Id", code(id)],
    ],
  };
}

/** @param {string} kind @param {Entry["sign"]} sign @param {NonNullable<Api.Activity["credit"]>} credit @returns {Entry} */
const booked = (kind, sign, { at, method, amount, key }) => ({
  id: `${kind} ${key}`,
  at,
  kind,
  state: "complete",
  method,
  amount,
  sign,
  text: key,
  details: [["Amount", inFull(amount, method)]],
});

/** @param {NonNullable<Api.Activity["return"]>} credit @returns {Entry} */
function givenBack({ order, ...credit }) {
  const entry = booked("Return", "+", credit);
  return {
    ...entry,
    text: order?.memo ?? "",
    payee: order?.payee,
    details: [...entry.details, ["The payment's key", code(credit.key)]],
  };
}

/** @param {NonNullable<Api.Activity["payout"]>} payout @returns {Entry} */
function paidOut(payout) {
  const returned = typeof payout.state === "object" && payout.state.returned;
  const entry = booked("Payout", returned ? "" : "−", payout);
  return {
    ...entry,
    state: returned ? "returned" : payout.state === "paid" ? "complete" : String(payout.state),
    party: payout.to && nameOf(payout.to),
    details: [...entry.details, ["To", code(payout.to) || "out of the hub"], ["Why it came back", returned]],
  };
}

/** @param {NonNullable<Api.Activity["invoice"]>} invoice @returns {Entry} */
function invoiced({ id, at, address, amount, received, state, reference, expires_at }) {
  const method = methodOf(address);
  return {
    id: `invoice ${id}`,
    at,
    kind: "Invoice",
    state,
    method,
    text: reference,
    amount: amount ?? received,
    sign: "",
    details: [
      ["Amount", amount ? inFull(amount, method) : "any"],
      ["Received", inFull(received, method)],
      ["Expires", when(expires_at)],
      ["Id", code(id)],
    ],
  };
}

/** Each part is set apart, so that one which turns the direction of writing turns no other. @param {(string | null | undefined)[]} texts */
function apart(texts) {
  const parts = texts.filter(Boolean).flatMap((part, index) => [index > 0 && ", ", el("bdi", part)]);
  return parts.length > 0 && el("span", parts);
}

/** @param {Pick<Api.Review, "payer"> & Partial<Api.Review>} it */
export const payerOf = ({ payer, deposit }) =>
  deposit?.from ? el("span", "hub account ", el("code", deposit.from)) : apart(Object.values(payer ?? {}));

/** @param {Api.PayeeDetails | undefined} details */
export const payeeOf = (details) => apart([details?.name, details?.account]);

/** @param {Api.Word} word */
const wordOf = ({ state, at, note }) => apart([`${state.replace("_", " ")} at ${when(at)}`, note]);

/** It is not returned until the money has arrived. @param {Api.Review} review */
export const payoutStateOf = ({ state, payout }) =>
  state === "returning" ? state : (payout?.state.replace("_", " ") ?? state);

/** Once it is released, its receipt has the money. @param {Api.Review} review @returns {Entry} */
const reviewed = (review) => ({
  id: `review ${review.id}`,
  at: review.at,
  changedAt: review.payout?.at,
  payee: review.payee,
  ...(review.payout?.screened === false
    ? { kind: "Remittance", state: payoutStateOf(review) }
    : { kind: "Review", state: review.state }),
  method: review.method,
  amount: review.amount,
  sign: "",
  text: review.memo,
  details: [
    ["Amount", [inFull(review.amount, review.method), shortfallOf(review, review.is_arriving)]],
    ["Payer, by its own word", payerOf(review)],
    ["Payee", payeeOf(review.payee)],
    ["Payout", review.payout && wordOf(review.payout)],
    ["Taken by", review.payout?.taken_by],
    ["Return address", code(review.return_address)],
    ["Id", code(review.id)],
  ],
});

/** A kind that this page does not know gives nothing. @param {Api.Activity} activity @returns {Entry[]} */
export const entriesOf = (activity) =>
  [
    activity.sent && sent(activity.sent),
    activity.received && received(activity.received),
    activity.credit && booked("Credit", "+", activity.credit),
    activity.reversal && booked("Reversal", "−", activity.reversal),
    activity.return && givenBack(activity.return),
    activity.fee && booked("Fee", "+", activity.fee),
    activity.payout && paidOut(activity.payout),
    activity.review && reviewed(activity.review),
    activity.invoice && invoiced(activity.invoice),
  ].filter((entry) => !!entry);
