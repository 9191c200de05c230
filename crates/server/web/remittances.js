// What an account is to pay out, and its word on each.

import { accountPath, call, refreshNow, Refused } from "./client.js";
import { ask, inform, newKey, Unfinished } from "./dialog.js";
import { badge, button, byId, card, el, facts, onPress, queue, show, table } from "./dom.js";
import { payeeOf, payerOf, payoutStateOf, shortfallOf } from "./entries.js";
import { inFull, money, moneyIn, when } from "./format.js";
import { caller, customer } from "./session.js";

const ROWS = 25;
const RETURN = "returned?wait_s=35";
/** Of two clerks who take one remittance, only one gets it. */
const CLERK = newKey();
/** In the tab's own storage: the keys under which this sign-in has taken any, so that a reload forgets none. */
const OWN_KEYS = `takes at ${location.pathname}`;

const ownKeys = () => sessionStorage.getItem(OWN_KEYS)?.split(" ") ?? [];
addEventListener("signout", () => sessionStorage.removeItem(OWN_KEYS));

/** A token with a name is one person's, and any other may be shared. @param {Api.Review} it */
const isAnothers = ({ payout }) =>
  payout?.state === "taken" &&
  !ownKeys().includes(payout.key ?? "") &&
  (payout.taken_by !== caller || caller === "(admin)");

/** @param {Api.Review} it */
function takerOf(it) {
  const name = it.payout?.taken_by;
  return !isAnothers(it) ? "you" : name && !name.startsWith("(") ? name : "someone else";
}

/** @type {Api.Review[]} */
let listed = [];
/** The cursors say where each page after the first began. @type {{ account?: string, cursors: string[] }} */
let view = { cursors: [] };

/** @param {Api.Review} it */
const row = (it) => [
  el("span.note", when(it.at)),
  [badge(payoutStateOf(it), "warn"), it.payout?.state === "taken" && el("div.note", `by ${takerOf(it)}`)],
  el("span.memo", payeeOf(it.payee) || el("span.note", "not given")),
  el("bdi.memo", it.memo),
  [money(it.amount), " ", el("span.note", it.method), shortfallOf(it, it.is_arriving)],
  [
    it.state === "held" &&
      (it.payout?.state === "taken" ? button("Paid out", "paidOut", it.id) : button("Take", "take", it.id)),
    isAnothers(it) ? button("Override", "override", it.id) : button("Return", "return", it.id),
  ],
];

/** @param {Api.Account | undefined} account */
export async function showRemittances(account) {
  if (account?.name !== view.account) {
    view = { account: account?.name, cursors: [] };
    show(byId("remittances"));
  }
  if (!account?.pays_out && !account?.balances.some(({ held }) => Number(held) > 0))
    return show(byId("remittances"));
  const [asked, after] = [view, view.cursors.at(-1)];
  const query = new URLSearchParams({ limit: String(ROWS), ...(after && { after }) });
  /** @type {{ reviews: Api.Review[], next: string | null }} */
  const { reviews, next } = await call(`${accountPath(account.name)}/remittances?${query}`);
  if (asked !== view) return;
  if (after && reviews.length === 0) return turnTo(view.cursors.slice(0, -1));
  listed = reviews;
  const list = queue(after, table(["Time", "State", "~Payee", "~Memo", ">Amount", ">"], listed.map(row), ""));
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

/** @param {Api.Review} it */
function noteOfTake(it) {
  if (it.payout?.state !== "taken") return;
  const words = `It was taken by ${takerOf(it)}, at ${when(it.payout.at)}.`;
  return isAnothers(it)
    ? el("p.warn", words, " Its payee may have the money: ask whoever took it.")
    : el("p", words);
}

/** @typedef {(it: Api.Review) => { verb: string, text: string, fields?: import("./dialog.js").Field[], body?: object }} QuestionOf */

/** @param {string} step The end of its route. @param {QuestionOf} questionOf */
const deciding = (step, questionOf) => (/** @type {string} */ id) => {
  const it = listed.find((it) => it.id === id);
  if (it) decide(it, step, questionOf);
};

/** @param {Api.Review} it @param {string} step @param {QuestionOf} questionOf */
function decide(it, step, questionOf) {
  const [{ id }, path] = [it, accountPath(it.account)];
  const { body, ...question } = questionOf(it);
  const subject = [
    noteOfTake(it),
    shortfallOf(it, it.is_arriving),
    facts([
      ["Payee", payeeOf(it.payee) || "not given"],
      ["Payer, by its own word", payerOf(it)],
      ["Memo", it.memo && el("bdi", it.memo)],
      ["Last sent to", it.state === "returning" && el("code", it.return_address)],
      ["Arrived, exactly", inFull(it.amount, it.method)],
      ["Id", el("code", id)],
    ]),
  ];
  ask(
    { ...question, title: `${question.verb} ${moneyIn(it.amount, it.method).textContent}`, subject },
    async (typed) => {
      if (step === "take") sessionStorage.setItem(OWN_KEYS, [...new Set([...ownKeys(), CLERK])].join(" "));
      try {
        /** @type {Api.Review} */
        const { state, goes_to_origin: goesByItself } = await call(`${path}/remittances/${id}/${step}`, {
          ...body,
          ...typed,
          ...(typed.override && { override: true }),
        });
        if (state === "returning" && !goesByItself)
          throw new Unfinished(
            "It has not reached its payer, and stays listed. Return it again, to another address if need be.",
          );
      } catch (error) {
        /** @type {Api.Review | false} */
        const latest =
          error instanceof Refused &&
          error.status === 400 &&
          (await call(`${path}/reviews/${id}`).catch(() => false));
        if (!latest || latest.payout?.state !== "taken" || it.payout?.state === "taken") throw error;
        const advice = step === "take" ? "Hand nothing over" : "Its payee may have the money";
        throw new Refused(
          400,
          `it has been taken by ${takerOf(latest)} since you opened this, at ${when(latest.payout.at)}. ${advice}`,
        );
      }
    },
  );
}

/** The node is told the state that the dialog shows, and refuses if it has been taken since. @type {QuestionOf} */
function returning(it) {
  const { state, payee, payout, return_address: last, payers_address: own } = it;
  const isAgain = state === "returning";
  const to = (isAgain && (own ?? last)) || undefined;
  const label = isAgain ? "Return address" : "Return address, if it needs one";
  return {
    verb: "Return",
    text: "It goes back to its sender, and can no longer be paid out.",
    body: {
      state: payout?.state,
      taken_under: (!isAnothers(it) && payout?.key) || CLERK,
      to,
      reason: payout?.note,
    },
    fields: [
      {
        name: "reason",
        label: "The reason, which the sender is told",
        value: payout?.note ?? "",
        isText: true,
      },
      ...(payee || (last && !isAgain)
        ? []
        : [{ name: "to", label, value: to ?? "", isText: true, isOptional: !to }]),
    ],
  };
}

/** @type {QuestionOf} */
function overriding(it) {
  const { body, fields = [] } = returning(it);
  const label = "Whoever took it has told me that nothing was handed over";
  return {
    verb: "Override and return",
    text: "If the payee has the money, it is lost. This takes a token with the role accounts, and is recorded under its name.",
    body,
    fields: [...fields, { name: "override", label, value: "", isCheck: true }],
  };
}

/** @param {string} id */
function override(id) {
  const it = listed.find((it) => it.id === id);
  if (it && !customer()) return decide(it, RETURN, overriding);
  const text = "Only whoever took it can return it, or the node's operator by an override.";
  if (it) inform("It has been taken", noteOfTake(it), el("p", text));
}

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
  return: deciding(RETURN, returning),
  override,
  newer: (next) => turnTo([...new Set([...view.cursors, next])]),
  older: () => turnTo(view.cursors.slice(0, -1)),
});
