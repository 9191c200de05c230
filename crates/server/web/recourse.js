// What a sender can do about a remittance that has left: ask after it, cancel it, keep its receipt, or accept less back.

import { accountPath, call, refreshNow } from "./client.js";
import { ask, Unfinished } from "./dialog.js";
import { button, el, elWith, facts } from "./dom.js";
import { payeeOf } from "./entries.js";
import { inFull } from "./format.js";

/** @param {Api.Payment} payment @param {string} step @param {Record<string, string>} [query] @returns {Promise<Api.Payment>} */
const post = ({ order: { account, key } }, step, query) =>
  call(`${accountPath(account)}/payments/${step}?${new URLSearchParams({ key, ...query })}`, {});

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
    const question = {
      title: `Cancel ${inFull(amount, from)}`,
      subject: [facts([["Payee", payeeOf(payee)]])],
    };
    ask({ ...question, text, verb: "Ask for it back" }, async () => {
      const said = (await post(payment, "cancel")).status?.state ?? "waiting";
      if (said === "waiting")
        throw new Unfinished("The receiver has not cancelled it. It is safe to repeat.");
      if (!["returning", "returned", "cancelled"].includes(said))
        throw new Unfinished(`It is too late: it has been ${said.replace("_", " ")}.`);
    });
  },
  accept(payment) {
    const { account, from, key } = payment.order;
    const text = `The payment ${key} may then come back at a worse price, and the account ${account} bears the difference.`;
    const value = payment.return?.minimum ?? "";
    const fields = [{ name: "minimum", label: `The least that must come back, in ${from}`, value }];
    ask({ title: "Accept less", text, verb: "Accept", fields }, ({ minimum = value }) =>
      post(payment, "accept", { minimum }),
    );
  },
  receipt({ id, status }) {
    const href = URL.createObjectURL(new Blob([JSON.stringify(status?.receipt, null, 2)]));
    elWith("a", { href, download: `receipt-${id}.json` }).click();
    URL.revokeObjectURL(href);
  },
};
