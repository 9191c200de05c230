// What an account is to pay out, and its word on each.

import { accountPath, call, refreshNow } from "./client.js";
import { ask } from "./dialog.js";
import { badge, button, byId, card, el, facts, onPress, show, table } from "./dom.js";
import { payeeOf, payerOf, shortfallOf } from "./entries.js";
import { inFull, money, when } from "./format.js";

const ROWS = 25;
/** Of two clerks who take one remittance, only one gets it. */
const CLERK = `console-${crypto.getRandomValues(new BigUint64Array(1))}`;

/** @type {Api.Review[]} */
let listed = [];
/** The cursors say where each page after the first began. @type {{ account?: string, cursors: string[] }} */
let view = { cursors: [] };

/** @param {Api.Review} it */
const row = (it) => [
  el("span.note", when(it.at)),
  badge(it.payout?.state ?? "", "warn"),
  el("span.memo", payeeOf(it.payee) || el("span.note", "not given")),
  el("bdi.memo", it.memo),
  [money(it.amount), " ", el("span.note", it.method), shortfallOf(it, it.is_arriving)],
  [
    it.payout?.state === "taken" ? button("Paid out", "paidOut", it.id) : button("Take", "take", it.id),
    button("Return", "return", it.id),
  ],
];

/** @param {Api.Account | undefined} account */
export async function showRemittances(account) {
  if (account?.name !== view.account) {
    view = { account: account?.name, cursors: [] };
    show(byId("remittances"));
  }
  if (!account?.balances.some(({ held }) => Number(held) > 0)) return show(byId("remittances"));
  const [asked, after] = [view, view.cursors.at(-1)];
  const query = new URLSearchParams({ limit: String(ROWS), ...(after && { after }) });
  /** @type {{ reviews: Api.Review[], next: string | null }} */
  const { reviews, next } = await call(`${accountPath(account.name)}/remittances?${query}`);
  if (asked !== view) return;
  if (after && reviews.length === 0) return turnTo(view.cursors.slice(0, -1));
  listed = reviews;
  const list = table(["Time", "State", "~Payee", "~Memo", ">Amount", ">"], listed.map(row), "");
  const pages = el(
    "div.buttons",
    after && button("Older", "older", ""),
    next && button("Newer", "newer", next),
  );
  show(
    byId("remittances"),
    listed.length > 0 && card(["To pay out", el("span.note", "oldest first")], list, pages),
  );
}

/** @param {string[]} cursors */
function turnTo(cursors) {
  view = { ...view, cursors };
  refreshNow();
}

/**
 * @param {string} step The end of its route.
 * @param {(it: Api.Review) => { verb: string, text: string, fields?: import("./dialog.js").Field[], body?: object }} questionOf
 */
const deciding = (step, questionOf) => (/** @type {string} */ id) => {
  const it = listed.find((it) => it.id === id);
  if (!it) return;
  const { body, ...question } = questionOf(it);
  const subject = [
    shortfallOf(it, it.is_arriving),
    facts([
      ["Payee", payeeOf(it.payee) || "not given"],
      ["Payer, by its own word", payerOf(it)],
      ["Memo", it.memo && el("bdi", it.memo)],
      ["Id", el("code", id)],
    ]),
  ];
  ask({ ...question, title: `${question.verb} ${inFull(it.amount, it.method)}`, subject }, (typed) =>
    call(`${accountPath(it.account)}/remittances/${id}/${step}`, { ...body, ...typed }),
  );
};

onPress(byId("remittances"), {
  take: deciding("take", ({ amount }) => ({
    verb: "Take",
    text: "Its sender can then no longer cancel it. Hand nothing over unless this succeeds.",
    body: { key: CLERK, amount },
  })),
  paidOut: deciding("paid-out", () => ({
    verb: "Paid out",
    text: "The sender is told that the payee has the money. It goes into the balance, and cannot be returned.",
    fields: [{ name: "reference", label: "Your reference for the payout", value: "", isText: true }],
  })),
  return: deciding("returned", ({ payee, return_address: address }) => ({
    verb: "Return",
    text: "It goes back to its sender, and can no longer be paid out.",
    fields: [
      { name: "reason", label: "The reason, which the sender is told", value: "", isText: true },
      ...(payee || address
        ? []
        : [
            {
              name: "to",
              label: "Return address, if it needs one",
              value: "",
              isText: true,
              isOptional: true,
            },
          ]),
    ],
  })),
  newer: (next) => turnTo([...new Set([...view.cursors, next])]),
  older: () => turnTo(view.cursors.slice(0, -1)),
});
