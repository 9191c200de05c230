// Each method's income, and its balance sheet: what is owed, what backs it, and what is left.

import { call, refreshNow } from "./client.js";
import { badge, byId, card, el, show, table } from "./dom.js";
import { money, periodInWords, signed, toUnits, total } from "./format.js";
import { showUnderwriting } from "./underwriting.js";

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

const chosen = /** @type {HTMLSelectElement} */ (byId("period"));

/** By the reader's calendar. @param {string} name @returns {Record<string, string>} */
export function periodOf(name) {
  const now = new Date();
  /** @param {number} monthsAgo @param {number} day */
  const start = (monthsAgo, day) =>
    String(new Date(now.getFullYear(), now.getMonth() - monthsAgo, day).getTime());
  if (name === "last") return { since: start(1, 1), until: start(0, 1) };
  return { since: start(0, name === "today" ? now.getDate() : 1) };
}

export async function showBooks() {
  const [name, period] = [chosen.value, periodOf(chosen.value)];
  /** @type {[Api.BalanceSheet[], { methods: Api.Income[] }]} */
  const [sheets, income] = await Promise.all([
    call("/v1/books"),
    call(`/v1/income?${new URLSearchParams(period)}`),
  ]);
  const rows = income.methods.map((it) => [
    it.method,
    ...[
      it.customer_fees,
      it.forwarding_fees,
      it.surplus,
      it.spread,
      it.underwriting,
      it.recovered,
      it.losses,
    ].map(signed),
    el("b", signed(it.net_income)),
  ]);
  const heads = [
    "~Method",
    ">Customers' fees",
    ">Forwarding",
    ">Surplus",
    ">Spread",
    ">Underwriting",
    ">Recovered",
    ">Losses",
    ">Net",
  ];
  if (name === chosen.value)
    show(byId("income"), el("p.note", periodInWords(period)), table(heads, rows, "None in this period."));
  show(
    byId("sheets"),
    sheets.length > 0 ? sheets.map(sheetCard) : card("Books", el("p.empty", "No money at any hub yet.")),
  );
  await showUnderwriting(sheets.map(({ method }) => method));
}

chosen.addEventListener("input", () => {
  show(byId("income"));
  refreshNow();
});
