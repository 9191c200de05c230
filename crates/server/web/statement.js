// A statement of one balance: how it opened and closed, and what it was after each line.

import { accountPath, call, explain } from "./client.js";
import { inform } from "./dialog.js";
import { button, el, facts, onPress, show, table } from "./dom.js";
import { exact, periodInWords, when } from "./format.js";
import { payee } from "./names.js";

/** Lines that were cut to cents would not add up. @param {Api.Amount | null} amount */
const signed = (amount) => (amount === null ? "unknown" : amount.replace(/\d.*/, exact).replace("-", "−"));

/** @param {Api.Line} line */
const row = ({ at, kind, reference, description, counterparty, fee, amount, balance }) => [
  el("span.note", when(at)),
  el("span.memo", kind, " ", counterparty && el("span.note", payee(counterparty))),
  el("bdi.memo", description || reference),
  Number(fee) > 0 && exact(fee),
  signed(amount),
  signed(balance),
];

/** @param {string} account @param {string} method @param {Record<string, string>} period */
export function openStatement(account, method, period) {
  const content = el("div.statement", el("p.empty", "Reading…"));
  /** By the cursor that gave each, so that a second press adds nothing twice. @type {Map<string, Api.Line[]>} */
  const pages = new Map();
  /** @param {string} before */
  async function read(before) {
    try {
      const query = new URLSearchParams({ method, ...period, ...(before && { before }) });
      /** @type {Api.Statement} */
      const { opening, closing, lines, next } = await call(`${accountPath(account)}/statement?${query}`);
      pages.set(before, lines);
      show(
        content,
        facts([
          ["Opening balance", signed(opening)],
          ["Closing balance", signed(closing)],
        ]),
        table(
          ["Time", "What", "~Memo", ">Fee, included", ">Amount", ">Balance"],
          [...pages.values()].flat().map(row),
          "Nothing moved.",
        ),
        el("div.buttons", next && button("Older lines", "older", next)),
      );
    } catch (error) {
      show(content, el("p.bad", `Not read: ${explain(error)}.`));
    }
  }
  onPress(content, { older: read });
  inform(`Statement of ${account} in ${method}`, el("p.note", periodInWords(period)), content);
  void read("");
}
