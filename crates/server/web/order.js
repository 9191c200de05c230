// What is wrong with an order, in the words of the form. The node checks all of it again.

import { Refused } from "./client.js";
import { inFull, toUnits } from "./format.js";

const MAX_MEMO_BYTES = 256;
const DESTINATION = /^(g\.tallow(\.[\w-]+){4}|[\w-]+@[\w-]+)$/;
const CHECK_ADDRESS = "check the address, which has the form g.tallow.NODE.CURRENCY.HUB.ACCOUNT";
const NO_WAY = "nothing leads to that receiver, so check the address and its currency";
const TOO_MUCH = "the network cannot carry that much now, so pay less";

/** @param {string} to @param {string} memo */
export function checkTyped(to, memo) {
  if (!DESTINATION.test(to)) throw new Refused(400, CHECK_ADDRESS);
  if (new TextEncoder().encode(memo).length > MAX_MEMO_BYTES) {
    const limit = `it holds ${MAX_MEMO_BYTES} plain letters, and fewer with accents or in other scripts`;
    throw new Refused(400, `shorten the memo: ${limit}`);
  }
}

/** The node's refusals of a quote speak of its own parts. @param {unknown} error @returns {never} */
export function explainNoQuote(error) {
  if (!(error instanceof Refused)) throw error;
  /** @type {Record<string, string>} */
  const wordings = {
    not_accepted: CHECK_ADDRESS,
    no_route: NO_WAY,
    unknown_node: NO_WAY,
    no_such_account: "the receiver has no such account, so check the address",
    maker_full: TOO_MUCH,
    no_cover: TOO_MUCH,
  };
  throw new Refused(error.status, wordings[error.reason ?? ""] ?? error.message);
}

/** A quote is given whoever asks, and whatever the account holds. @param {Api.Account} account @param {Api.Quote} quote */
export function checkCanPay({ address, frozen, balances }, { from, to, amount }) {
  if (
    to ===
    address
      .split(".")
      .toSpliced(3, 2, ...from.split("@"))
      .join(".")
  )
    throw new Refused(400, "it would come back to the same balance, so choose another receiver or currency");
  if (frozen) throw new Refused(403, "the account is frozen, so ask the node's operator");
  const { balance = "0.00", reserved = "0.00" } = balances.find(({ method }) => method === from) ?? {};
  if (toUnits(balance) - toUnits(reserved) < toUnits(amount)) {
    const part = Number(reserved) > 0 ? `, of which ${inFull(reserved, from)} is reserved` : "";
    throw new Refused(422, `the account has only ${inFull(balance, from)}${part}`);
  }
}
