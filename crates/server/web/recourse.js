// What a sender can do about a remittance that has left: ask after it, cancel it, keep its receipt, or accept less back.

import { accountPath, call, refreshNow } from "./client.js";
import { ask, inform, Unfinished } from "./dialog.js";
import { button, el, elWith, facts } from "./dom.js";
import { askToChange } from "./editing.js";
import { payeeOf } from "./entries.js";
import { inFull } from "./format.js";

/** @param {Api.Payment} payment @param {string} step @param {Record<string, string>} [query] @returns {Promise<Api.Payment>} */
const post = ({ order: { account, key } }, step, query) =>
  call(`${accountPath(account)}/payments/${step}?${new URLSearchParams({ key, ...query })}`, {});

const FOLLOW_MS = 1000;

/** @param {Api.Payment} payment @returns {Promise<Api.Payment>} */
const reread = ({ order: { account, key } }) =>
  call(`${accountPath(account)}/payments?${new URLSearchParams({ key })}`);

/** @param {Api.Payment} payment */
const saidOf = ({ status }) => status?.state ?? "waiting";

/** @param {string} said */
const isCancelled = (said) => ["returning", "returned", "cancelled"].includes(said);

/** @param {string} said */
const tooLate = (said) => `It is too late: it has been ${said.replace("_", " ")}.`;

/** A receiver that is slow answers after the node has. @param {Api.Payment} payment @param {string} title @param {HTMLElement} subject In the dialog. */
async function followCancellation(payment, title, subject) {
  const isShown = () => !!subject.closest("dialog[open] form:not([aria-busy=true])");
  do {
    await new Promise((resolve) => setTimeout(resolve, FOLLOW_MS));
    const said = saidOf(await reread(payment).catch(() => payment));
    if (said === "waiting" || !isShown()) continue;
    const back = el("p.good", "The receiver has answered, and sends it back.");
    return inform(title, subject, isCancelled(said) ? back : el("p.bad", tooLate(said)));
  } while (isShown());
}

/** @param {Api.Payment} payment */
export function recourseFor({ state, order, status, return: back }) {
  const said = state === "complete" && order.payee && (status?.state ?? "waiting");
  return el(
    "div.buttons",
    (said === "waiting" || said === "taken") && button("Ask the receiver", "refresh", order.key),
    said === "waiting" && button("Cancel it", "cancel", order.key),
    back && !back.restored && button("Accept less", "accept", order.key),
    status && button("Save the receipt", "receipt", order.key),
  );
}

/** By the names of those buttons. @type {Record<string, (payment: Api.Payment) => unknown>} */
export const RECOURSE = {
  // The next refresh says so if the node does not answer.
  refresh: (payment) => post(payment, "refresh").then(refreshNow, refreshNow),
  cancel(payment) {
    const { amount, from, payee } = payment.order;
    const text =
      "It comes back to the account, less the cost of both ways, unless the receiver has already taken it to pay it out.";
    const [title, subject] = [`Cancel ${inFull(amount, from)}`, facts([["Payee", payeeOf(payee)]])];
    ask({ title, subject: [subject], text, verb: "Ask for it back" }, async () => {
      const said = saidOf(await post(payment, "cancel"));
      if (isCancelled(said)) return;
      if (said !== "waiting") throw new Unfinished(tooLate(said));
      void followCancellation(payment, title, subject);
      throw new Unfinished(
        "The receiver has yet to say. It may still come back or be paid out, so refund nobody yet. It is safe to repeat.",
      );
    });
  },
  accept(payment) {
    const { account, from, key } = payment.order;
    askToChange({
      seen: payment.return?.minimum,
      read: async () => (await reread(payment)).return?.minimum,
      questionOf: (minimum) => ({
        title: "Accept less",
        text: `The payment ${key} may then come back at a worse price, and the account ${account} bears the difference.`,
        verb: "Accept",
        fields: [
          { name: "minimum", label: `The least that must come back, in ${from}`, value: minimum ?? "" },
        ],
      }),
      write: (_, { minimum }, query) => post(payment, "accept", { minimum, ...Object.fromEntries(query) }),
    });
  },
  receipt({ id, status }) {
    const href = URL.createObjectURL(new Blob([JSON.stringify(status?.receipt, null, 2)]));
    elWith("a", { href, download: `receipt-${id}.json` }).click();
    URL.revokeObjectURL(href);
  },
};
