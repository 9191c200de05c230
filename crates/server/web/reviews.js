// What screening holds, and the operator's decision on each.

import { accountPath, call } from "./client.js";
import { ask, Unfinished } from "./dialog.js";
import { badge, button, byId, card, el, onPress, show, table } from "./dom.js";
import { payerOf } from "./entries.js";
import { inFull, money, when } from "./format.js";

const ROWS = 25;

/** @type {Api.Review[]} */
let listed = [];

/** @param {Api.Review} review */
const idOf = ({ account, id }) => `${account} ${id}`;

/** @param {Api.Review} review */
const row = (review) => [
  el("span.note", when(review.at)),
  [review.account, review.state !== "held" && badge(review.state, "warn")],
  el("bdi.memo", [payerOf(review), review.memo].filter(Boolean).join(": ")),
  [money(review.amount), " ", el("span.note", review.method)],
  [
    review.state === "held" && button("Release", "release", idOf(review)),
    button("Return", "return", idOf(review)),
  ],
];

export async function showReviews() {
  /** @type {{ reviews: Api.Review[] }} */
  const { reviews } = await call(`/v1/reviews?limit=${ROWS + 1}`);
  listed = reviews.slice(0, ROWS);
  const title = [
    "Held for review",
    el("span.note", reviews.length > ROWS ? `the oldest ${ROWS}` : "oldest first"),
  ];
  const heads = ["Time", "For", "~Payer and memo, by its own word", ">Amount", ">"];
  show(byId("reviews"), listed.length > 0 && card(title, table(heads, listed.map(row), "")));
}

/** @param {string} id @param {"release" | "return"} action */
function decide(id, action) {
  const review = listed.find((review) => idOf(review) === id);
  if (!review) return;
  const [verb, text] =
    action === "release"
      ? ["Release", `It goes into the balance of ${review.account}.`]
      : [
          "Return",
          `It goes back to ${review.return_address ?? "its sender"}, and can no longer be released.`,
        ];
  ask({ title: `${verb} ${inFull(review.amount, review.method)}`, text, verb }, async () => {
    /** @type {{ payment?: Api.Payment | null }} */
    const { payment } = await call(`${accountPath(review.account)}/reviews/${review.id}/${action}`, {});
    if (payment && payment.state !== "complete") {
      throw new Unfinished(
        `The payment back is ${payment.state}${payment.failure ? `: ${payment.failure.message}` : ""}. It is safe to repeat.`,
      );
    }
  });
}

onPress(byId("reviews"), { release: (id) => decide(id, "release"), return: (id) => decide(id, "return") });
