// Numbers for people. Amounts arrive as exact decimal strings, and whatever is paid stays one.

import { elWith } from "./dom.js";

const SCALE = 9;

/** @type {Record<string, string>} */
export const REJECTS = {
  F00: "Bad request",
  F01: "Invalid packet",
  F02: "No route",
  F03: "Invalid amount",
  F04: "Under the minimum",
  F05: "Wrong condition",
  F06: "Unexpected payment",
  F07: "Cannot receive",
  F08: "Packet too large",
  F99: "Refused by the receiver",
  T00: "Internal error",
  T01: "Peer unreachable",
  T02: "Peer busy",
  T03: "Node busy",
  T04: "Not enough credit",
  T05: "Rate limited",
  T99: "Try again",
  R00: "Timed out",
  R01: "Too little to forward",
  R02: "Too little time",
};

/** @param {number | null | undefined} value @param {number} [decimals] */
export const figure = (value, decimals = 0) =>
  value?.toLocaleString("en", { minimumFractionDigits: decimals, maximumFractionDigits: decimals }) ?? "–";

/** @param {number | null} share @param {number} [decimals] */
export const percent = (share, decimals = 0) =>
  share === null || !Number.isFinite(share) ? "–" : `${figure(100 * share, decimals)}%`;

/** @param {number[]} values */
export const sum = (values) => values.reduce((total, value) => total + value, 0);

/** @param {string} amount */
export const exact = (amount) => amount.replace(/^\d+/, (whole) => BigInt(whole).toLocaleString("en"));

/** @param {string} method */
export const assetOf = (method) => method.split("@")[0];

/** @param {string} method */
export const hubOf = (method) => method.split("@")[1];

/** @param {string} amount @param {string} method */
export const inFull = (amount, method) => `${exact(amount)} ${assetOf(method)}`;

/** @param {string} address */
export const nodeOf = (address) => address.split(".")[2];

/** @param {string} address */
export const methodOf = (address) => address.split(".").slice(3, 5).join("@");

/** The home method first. @param {Api.Account} account */
export const methodsOf = ({ address, balances }) => [
  methodOf(address),
  ...balances.map(({ method }) => method),
];

/** @param {string} amount */
export function toUnits(amount) {
  const [whole, fraction = ""] = amount.split(".");
  return BigInt(whole + fraction.padEnd(SCALE, "0"));
}

/** As the API writes it. Below zero counts as zero. @param {bigint} units */
export function fromUnits(units) {
  const digits = String(units < 0n ? 0n : units).padStart(SCALE + 1, "0");
  return `${digits.slice(0, -SCALE)}.${digits.slice(-SCALE).replace(/0{1,7}$/, "")}`;
}

/** @param {bigint[]} amounts */
export const total = (amounts) => fromUnits(amounts.reduce((all, amount) => all + amount, 0n));

/** What is kept apart from a balance, by what it waits for. @param {Pick<Api.Balance, "held" | "to_pay_out">} balance */
export const heldParts = ({ held = "0", to_pay_out: due = "0" }) =>
  [
    [fromUnits(toUnits(held) - toUnits(due)), "held for review"],
    [due, "to pay out"],
  ].filter(([amount]) => Number(amount) > 0);

/** Cut to cents, or under 1 to three digits, with the exact amount as its tooltip. @param {string | null} amount */
export function money(amount) {
  if (amount === null) return elWith("span.note", {}, "unknown");
  const short = amount.replace(Number(amount) < 1 ? /(\.0*\d{3})\d+$/ : /(\.\d\d)\d+$/, "$1");
  return elWith(Number(amount) === 0 ? "span.note" : "span", { title: exact(amount) }, exact(short));
}

/** For an amount that may be below zero. @param {string | null} amount */
export const signed = (amount) =>
  amount?.startsWith("-") ? elWith("span", {}, "−", money(amount.slice(1))) : money(amount);

/** @param {string} amount @param {string} method */
export const moneyIn = (amount, method) => elWith("span", {}, money(amount), ` ${assetOf(method)}`);

/** @param {number} rate */
export const sixDigits = (rate) =>
  rate.toLocaleString("en", { minimumSignificantDigits: 6, maximumSignificantDigits: 6 });

/** @param {number} ms */
export function duration(ms) {
  if (ms < 1000) return `${figure(Math.max(0, ms))} ms`;
  if (ms < 60_000) return `${figure(ms / 1000, 1)} s`;
  return `${figure(ms / 60_000)} min`;
}

/** The date too, unless it is today's. @param {number} ms Since 1970. */
export function when(ms) {
  const [at, today] = [new Date(ms), new Date().toDateString()];
  const time = at.toLocaleTimeString("en-GB");
  return at.toDateString() === today ? time : `${at.toLocaleDateString("en-CA")} ${time}`;
}

/** A day begins at another moment in each time zone, and the command line's are in UTC. @param {Record<string, string>} period */
export function periodInWords({ since, until }) {
  /** @param {number} ms */
  const day = (ms) => new Date(ms).toLocaleDateString("en-CA");
  const [first, last] = [since ? day(Number(since)) : "the start", until ? day(Number(until) - 1) : "now"];
  return `From ${first} to ${last}, in the time zone ${Intl.DateTimeFormat().resolvedOptions().timeZone}`;
}

/** The start of a key or a node's id. @param {string} id */
export const shortId = (id) => elWith("code", { title: id }, id.slice(0, 8));
