// How a quote is shown, whether its price may move or is firm.

import { el, facts, table, tile } from "./dom.js";
import { payeeOf } from "./entries.js";
import { assetOf, inFull, methodOf, money, moneyIn, percent, sixDigits, when } from "./format.js";
import { nameOf, payee, verdictOf } from "./names.js";
import { customer } from "./session.js";

/** @param {Api.NewPayment} order @param {Api.Quote} quote */
function caveat({ mode }, { cover_ppm: cover, covered }) {
  if (cover)
    return `Both amounts are fixed. If the market moves by over ${percent(cover / 1e6, 1)}, it may fail, at no cost.`;
  if (mode === "auto")
    return "It may go in pieces. If the network runs out of room, only part arrives, and you pay only for that part.";
  return `All of it arrives, or none. If it comes back${covered ? " within a day, you get all that you paid, unless you cancelled it" : ", you bear the cost of both ways"}.`;
}

/** @param {string} name The account's. @param {Api.NewPayment} order @param {Api.Quote} quote */
export function quoteView(name, order, quote) {
  const { from, to, amount, fee, rate, delivered, expires_at, needs_minimum, route, check } = quote;
  const [sold, bought] = [assetOf(from), assetOf(methodOf(to))];
  const inverse =
    Number(rate) < 0.1 && Number(rate) > 0 && ` (1 ${bought} = ${sixDigits(1 / Number(rate))} ${sold})`;
  const hops = route?.map((hop) => [nameOf(hop.node), hop.method, money(hop.amount)]);
  const least = order.minimum ? el("span", "at least ", moneyIn(order.minimum, bought)) : "exactly";
  return [
    el("div.tiles", tile("Arrives", moneyIn(delivered, bought), least)),
    facts([
      ["From", `${name} in ${from}`],
      ["To", [payee(to), el("div", el("code.note", to))]],
      ["Payee", check && [payeeOf(order.payee), verdictOf(check)]],
      ["You pay", inFull(amount, from)],
      ["Fee, included", Number(fee) > 0 ? moneyIn(fee, from) : "none"],
      ["Rate", [`1 ${sold} = ${sixDigits(Number(rate))} ${bought}`, inverse]],
      ["Good until", when(expires_at)],
    ]),
    el("p.note", caveat(order, quote)),
    needs_minimum && el("p.warn", `Check this rate yourself: ${needs_minimum}.`),
    hops && !customer() && table(["Node", "~Method", ">Reaches it"], hops, "It stays on this node."),
  ];
}
