// The operator's budgets for firm quotes and returns, and the returns that have yet to come.

import { call } from "./client.js";
import { button, byId, card, el, onPress, show, table } from "./dom.js";
import { askToChange } from "./editing.js";
import { inFull, money, moneyIn, percent, when } from "./format.js";
import { payee, readNames } from "./names.js";
import { RECOURSE } from "./recourse.js";

const ROWS = 25;

/** @type {Api.Budget[]} */
let budgets = [];
/** @type {Api.Payment[]} */
let awaited = [];

/** @param {string} method */
const budgetIn = (method, all = budgets) => all.find((it) => it.method === method);
/** @param {string} method */
const readBudget = async (method) => budgetIn(method, await call("/v1/budgets"));

/** @param {string} method */
function budgetRow(method) {
  const it = budgetIn(method);
  return [
    method,
    ...[it?.amount, it?.lost, it?.reserved, it?.free].map((amount) => money(amount ?? "0.00")),
    ...[it?.cover_ppm, it?.margin_ppm].map((ppm) => percent(Number(ppm) / 1e6, 2)),
    [
      button("Set", "set", method, `Set the budget in ${method}`),
      Number(it?.lost) > 0 && button("Renew", "renew", method, `Renew the budget in ${method}`),
    ],
  ];
}

/** @param {Api.Payment} payment */
const awaitedRow = ({ id, at, order, sent, return: back }) => [
  el("span.note", when(at)),
  [order.account, " ", el("bdi.note", order.key)],
  payee(order.to),
  ...[sent, back?.came_back, back?.minimum].map((amount) => amount && moneyIn(amount, order.from)),
  button("Accept less", "accept", id ?? ""),
];

/** @param {string[]} methods Those that the node has books in. */
export async function showUnderwriting(methods) {
  /** @type {[Api.Budget[], { payments: Api.Payment[], next: string | null }, void]} */
  const [all, page] = await Promise.all([
    call("/v1/budgets"),
    call(`/v1/returns?limit=${ROWS}`),
    readNames(),
  ]);
  [budgets, awaited] = [all, page.payments];
  const heads = ["~Method", ">Budget", ">Lost", ">Reserved", ">Free", ">Cover", ">Margin", ">"];
  show(
    byId("underwriting"),
    card(
      ["Budgets", el("span.note", "for firm quotes and returns")],
      table(heads, methods.map(budgetRow), "A budget needs money of your own."),
    ),
    awaited.length > 0 &&
      card(
        ["Yet to come back", page.next && el("span.note", `only ${ROWS} of them: tallow returns lists all`)],
        table(
          ["Time", "~Payment", "To", ">Paid", ">Back so far", ">Needs", ">"],
          awaited.map(awaitedRow),
          "",
        ),
      ),
  );
}

onPress(byId("underwriting"), {
  set(method) {
    /** @param {Api.Budget | undefined} it */
    const termsOf = (it) => it && { amount: it.amount, cover_ppm: it.cover_ppm, margin_ppm: it.margin_ppm };
    askToChange({
      seen: termsOf(budgetIn(method)),
      read: async () => termsOf(await readBudget(method)),
      questionOf: (terms) => ({
        title: `Budget in ${method}`,
        text: "It is set aside from your equity, and is the most that firm quotes and returns can cost you.",
        verb: "Save",
        fields: [{ name: "amount", label: "Budget", value: terms?.amount ?? "" }],
      }),
      write: (was, edits, query) => call(`/v1/budgets/${method}?${query}`, { ...was, ...edits }, "PUT"),
    });
  },
  renew: (method) =>
    askToChange({
      seen: budgetIn(method)?.lost ?? "0.00",
      read: async () => (await readBudget(method))?.lost ?? "0.00",
      questionOf: (lost) => ({
        title: `Renew the budget in ${method}`,
        text: `The loss of ${inFull(lost, method)} is forgotten, so all of the budget can be lost again.`,
        verb: "Renew",
        isUnrepeatable: true,
      }),
      describe: (lost) => `The loss is now ${inFull(lost, method)}.`,
      write: (_was, _edits, query) => call(`/v1/budgets/${method}/renew?${query}`, {}),
    }),
  accept: (id) => awaited.filter((it) => it.id === id).forEach(RECOURSE.accept),
});
