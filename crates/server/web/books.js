// Each method's balance sheet: what is owed, what backs it, and what is left.

import { call } from "./client.js";
import { badge, byId, card, el, show, table } from "./dom.js";
import { money, toUnits, total } from "./format.js";

/** @param {string} heading @param {[string, Api.Amount | null][]} lines */
function side(heading, lines) {
  const amounts = lines.map(([, amount]) => amount);
  const all = amounts.every((amount) => amount !== null) ? total(amounts.map(toUnits)) : null;
  const rows = lines.map(([label, amount]) => [label, money(amount)]);
  return table([`~${heading}`, ">"], [...rows, [el("b", "Total"), el("b", money(all))]], "");
}

/** @param {Api.BalanceSheet} sheet */
function sheetCard(sheet) {
  const backing =
    sheet.unbacked === null
      ? badge("unknown while the hub is down", "warn")
      : Number(sheet.unbacked) > 0
        ? badge("not fully backed", "bad")
        : badge("backed", "good");
  return card(
    [
      sheet.method,
      backing,
      sheet.at_hub !== null && !sheet.reconciled && badge("catching up with the hub", "plain"),
    ],
    el(
      "div.columns.even.sides",
      side("Whose it is", [
        ["Customers", sheet.owed_to_customers],
        ["Payouts waiting", sheet.owed_in_payouts],
        ["Your equity", sheet.equity],
      ]),
      side("Where it is", [
        ["At the hub", sheet.at_hub],
        ["In holds", sheet.in_holds],
        ["Uncaptured", sheet.uncaptured],
        ["Unbacked", sheet.unbacked],
      ]),
    ),
    Number(sheet.stranded) > 0 &&
      el("p.bad", money(sheet.stranded), " more is stranded with peers, and counts as lost."),
  );
}

export async function showBooks() {
  /** @type {Api.BalanceSheet[]} */
  const sheets = await call("/v1/books");
  show(
    byId("books-page"),
    sheets.length > 0 ? sheets.map(sheetCard) : card("Books", el("p.empty", "No money at any hub yet.")),
  );
}
