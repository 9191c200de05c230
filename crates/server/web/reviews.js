// What screening holds, and the operator's decision on each.

import { accountPath, call, refreshNow, Refused } from "./client.js";
import { ask, Unfinished } from "./dialog.js";
import { badge, button, byId, card, el, facts, onPress, queue, show, table } from "./dom.js";
import { payeeOf, payerOf, shortfallOf } from "./entries.js";
import { inFull, money, when } from "./format.js";

const ROWS = 25;

/** @type {Api.Review[]} */
let listed = [];
/** Where each page after the first began. @type {string[]} */
let cursors = [];
/** @type {string | null} */
let next = null;

/** @param {Api.Review} review */
const idOf = ({ account, id }) => `${account} ${id}`;

/** @param {Api.Review} review */
const row = (review) => [
  el("span.note", when(review.at)),
  [
    el("span", review.account),
    review.payee && el("div.memo", payeeOf(review.payee)),
    review.state !== "held" && badge(review.state, "warn"),
    review.is_arriving && badge("more may come", "warn"),
  ],
  el("span.memo", payerOf(review) || el("span.note", "not given")),
  el("bdi.memo", review.memo),
  [money(review.amount), " ", el("span.note", review.method), shortfallOf(review, review.is_arriving)],
  [
    review.state === "held" && button("Release", "release", idOf(review)),
    button("Return", "return", idOf(review)),
  ],
];

export async function showReviews() {
  const [asked, after] = [cursors, cursors.at(-1)];
  /** @type {{ reviews: Api.Review[], next: string | null }} */
  const page = await call(
    `/v1/reviews?${new URLSearchParams({ limit: String(ROWS), ...(after && { after }) })}`,
  );
  if (asked !== cursors) return;
  if (after && page.reviews.length === 0) return turnTo(cursors.slice(0, -1));
  [listed, next] = [page.reviews, page.next];
  const title = [
    "Held for review",
    el("span.note", "oldest first", (after || next) && `, page ${cursors.length + 1}`),
  ];
  const heads = ["Time", "For", "~Payer, by its own word", "~Memo", ">Amount", ">"];
  const pages = el(
    "div.buttons",
    after && button("Older", "older", ""),
    next && button("Newer", "newer", ""),
  );
  show(
    byId("reviews"),
    listed.length > 0 && card(title, queue(after, table(heads, listed.map(row), "")), pages),
  );
}

/** @param {string[]} path */
function turnTo(path) {
  [cursors, next] = [path, null];
  refreshNow();
}

/** @param {Api.Review} review @param {"release" | "return"} action @param {Record<string, string>} typed */
function questionOf(
  { account, deposit, payee, payout, return_address: last, payers_address: address = last },
  action,
  typed,
) {
  if (action === "release" && payout)
    return { verb: "Release", text: `It then waits for ${account} to pay it out.` };
  if (action === "release") return { verb: "Release", text: `It goes into the balance of ${account}.` };
  if (payee) return { verb: "Return", text: "It goes back to its sender, and can no longer be released." };
  const text = `It goes back to ${deposit ? "its sender at the hub" : "this address"}, and can no longer be released.`;
  const label = address
    ? "Return address"
    : "Return address, which the payer did not give. An atomic payment needs none";
  return {
    verb: "Return",
    text,
    fields: deposit
      ? []
      : [
          { name: "to", label, value: typed.to ?? address ?? "", isText: true, isOptional: !address },
          {
            name: "minimum",
            label: "The least that must arrive, if not 1% under the quote",
            value: typed.minimum ?? "",
            isOptional: true,
          },
        ],
  };
}

/**
 * The node is told the amount that the dialog names, and refuses any other.
 * @param {Api.Review} review @param {"release" | "return"} action @param {string} [warning]
 * @param {Record<string, string>} [earlier] What was typed before it was asked again.
 */
function decide(review, action, warning, earlier = {}) {
  const {
    account,
    id,
    at,
    amount,
    method,
    memo,
    return_address: last,
    payers_address: address = last,
  } = review;
  const [path, question] = [`${accountPath(account)}/reviews/${id}`, questionOf(review, action, earlier)];
  const subject = [
    warning && el("p.warn", warning),
    shortfallOf(review, review.is_arriving),
    facts([
      ["For", account],
      ["Payer, by its own word", payerOf(review) || "not given"],
      ["Payee", payeeOf(review.payee)],
      ["Memo", memo && el("bdi", memo)],
      ["Last sent to", address !== last && el("code", last)],
      ["Time", when(at)],
      ["Id", el("code", id)],
    ]),
  ];
  /** @param {unknown} error @param {Record<string, string>} typed */
  async function askAgainIfGrown(error, typed) {
    /** @type {Api.Review | false} */
    const latest = error instanceof Refused && error.status < 500 && (await call(path).catch(() => false));
    if (!latest || latest.state !== "held" || latest.amount === amount) throw error;
    decide(
      latest,
      action,
      `Nothing was changed: it was ${inFull(amount, method)}, and more has arrived since.`,
      typed,
    );
    return {};
  }
  ask({ ...question, title: `${question.verb} ${inFull(amount, method)}`, subject }, async (edits) => {
    /** @type {Record<string, string>} */
    const typed = {
      // Only a return with no address goes back as one, so that its payer hears of it.
      ...(action === "return" && address && address !== last && !review.payee && { to: address }),
      ...earlier,
      ...edits,
    };
    const query = new URLSearchParams(Object.entries({ amount, ...typed }).filter(([, value]) => value));
    /** @type {{ payment?: Api.Payment | null, state?: string }} */
    const { payment, state } = await call(`${path}/${action}?${query}`, {}).catch((error) =>
      askAgainIfGrown(error, typed),
    );
    if (payment && payment.state !== "complete") {
      throw new Unfinished(
        `The payment back is ${payment.state}${payment.failure ? `: ${payment.failure.message}` : ""}. It is safe to repeat.`,
      );
    }
    if (state === "returning") throw new Unfinished("It is still on its way back. It is safe to repeat.");
  });
}

/** @param {"release" | "return"} action */
const deciding = (action) => (/** @type {string} */ id) => {
  const review = listed.find((it) => idOf(it) === id);
  if (review) decide(review, action);
};

onPress(byId("reviews"), {
  release: deciding("release"),
  return: deciding("return"),
  newer: () => next && turnTo([...cursors, next]),
  older: () => turnTo(cursors.slice(0, -1)),
});
