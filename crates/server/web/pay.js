// Quote, then pay. The Pay button sends the order that the quote shows, and goes when the form no longer matches it.

import {
  accountPath,
  call,
  explain,
  ignoreUnknownName,
  refreshNow,
  refuseAmbiguous,
  Refused,
} from "./client.js";
import { ask, newKey } from "./dialog.js";
import { badge, byId, el, facts, offer as offerOptions, show, tile } from "./dom.js";
import { fromUnits, heldParts, inFull, methodOf, methodsOf, money, toUnits, when } from "./format.js";
import { showHistory } from "./history.js";
import { payee, readNames } from "./names.js";
import { checkCanPay, checkTyped, explainNoQuote } from "./order.js";
import { describe, isOutstanding, noteOutcomeSeen, send, showOutbox } from "./outbox.js";
import { quoteView } from "./quotes.js";
import { showRemittances } from "./remittances.js";
import { customer } from "./session.js";

const MILLION = 1_000_000n;
/** How long the list of accounts is reused. */
const LIST_MS = 10_000;
/** A firm quote reserves its money, and a browser that crashes cannot withdraw it. */
const FIRM_S = 300;

const form = /** @type {HTMLFormElement} */ (byId("order"));
const fields = /** @type {HTMLFieldSetElement} */ (byId("fields"));
const methods = /** @type {HTMLSelectElement} */ (byId("methods"));
const chooser = /** @type {HTMLSelectElement} */ (byId("chooser"));
const confirmation = /** @type {HTMLButtonElement} */ (byId("confirm"));

/** @param {string} name */
const field = (name) => /** @type {HTMLInputElement} */ (form.elements.namedItem(name));
const accountName = () => field("account").value.trim();
const formValues = () =>
  JSON.stringify(
    ["account", "from", "to", "amount", "slippage", "memo", "payee_name", "payee_account"].map(
      (name) => field(name).value,
    ),
  );

/** What the Pay button sends. @type {{ account: string, order: Api.NewPayment, formValues: string } | undefined} */
let offer;
/** The account whose methods "From" lists. @type {string | undefined} */
let methodsOwner;
let listedAt = 0;
/** The last firm quote, which may still be open. @type {string | undefined} */
let firmPath;
/** @type {Promise<unknown> | undefined} */
let withdrawal;

/** The node refuses if it is being paid, and it expires in any case. */
function withdrawFirmQuote() {
  if (firmPath) withdrawal = call(firmPath, {}, "DELETE").catch(() => {});
  firmPath = undefined;
}

function typedPayee() {
  const [name, account] = ["payee_name", "payee_account"].map((name) => field(name).value.trim());
  return name || account ? { name, account } : undefined;
}

function withdrawOffer() {
  [offer, confirmation.hidden] = [undefined, true];
  show(byId("quote"), el("p.empty", "Nothing is paid until you have seen a quote."));
}

/** @param {string} text @param {import("./dom.js").Tone} tone */
const say = (text, tone) => show(byId("outcome"), el(`span.${tone}`, text));

/** Another account starts at its home method. After that, options are only added, so the choice never moves. @param {string} name @param {Api.Account} account */
function listMethods(name, account) {
  if (methodsOwner !== name) methods.replaceChildren();
  methodsOwner = name;
  offerOptions(methods, methodsOf(account));
}

async function quote() {
  withdrawFirmQuote();
  await withdrawal;
  const name = accountName();
  /** @type {Api.Account} */
  const account = await call(accountPath(name));
  listMethods(name, account);
  const [from, to, amount] = ["from", "to", "amount"].map((name) => field(name).value.trim());
  const [slippage, memo, asked] = [field("slippage").value, field("memo").value, formValues()];
  const [details, isFirm] = [typedPayee(), slippage === "firm"];
  const mode = isFirm || details ? "atomic" : "auto";
  refuseAmbiguous(amount);
  checkTyped(to, memo);
  const key = newKey();
  const query = {
    from,
    to,
    amount,
    mode,
    ...(details && { payee_name: details.name, payee_account: details.account }),
  };
  // Its answer may be lost.
  if (isFirm) firmPath = `${accountPath(name)}/quotes/${key}`;
  const asking = isFirm
    ? call(`${accountPath(name)}/quotes`, { key, from, to, amount, payee: details, expires_in_s: FIRM_S })
    : call(`${accountPath(name)}/quote?${new URLSearchParams(query)}`);
  /** @type {Api.Quote} */
  const quoted = await asking.catch(explainNoQuote);
  if (!isFirm) checkCanPay(account, quoted);
  const minimum = isFirm
    ? undefined
    : fromUnits((toUnits(quoted.delivered) * (MILLION - BigInt(slippage))) / MILLION);
  // Naming the quote holds the node to its fee, and has it refuse the order once the quote has expired.
  const terms = { quote: quoted.id, minimum, payee: details, repeat_check: {} };
  const order = { key, from: quoted.from, to: quoted.to, amount: quoted.amount, mode, memo, ...terms };
  offer = { account: name, order, formValues: asked };
  show(byId("quote"), quoteView(name, order, quoted));
  const isUnknownPayee = quoted.check?.result === "none";
  show(
    confirmation,
    `Pay ${inFull(order.amount, order.from)}`,
    isUnknownPayee && " anyway, though there is no such payee",
  );
  confirmation.className = isUnknownPayee ? "bad" : "primary";
  confirmation.hidden = false;
}

async function pay() {
  // A browser or an extension can change a field without an event.
  if (offer?.formValues !== formValues()) {
    withdrawOffer();
    return say("Nothing was sent: the form has changed since the quote.", "warn");
  }
  const [offered, { account, order }] = [offer, offer];
  if (isOutstanding(account, order.to)) {
    withdrawOffer();
    showOutbox();
    byId("outbox").scrollIntoView();
    return say(
      "Nothing was sent: an earlier payment to this receiver is shown above. Dismiss it once it has ended.",
      "warn",
    );
  }
  withdrawOffer();
  say(`Paying ${inFull(order.amount, order.from)}…`, "plain");
  // One that waits for approval, or may have to be sent again, needs its quote whatever becomes of the form.
  const lent = firmPath;
  firmPath = undefined;
  try {
    const payment = await send(account, order);
    if (payment) firmPath = lent;
    show(byId("outcome"), payment && describe(payment));
  } catch (error) {
    firmPath = lent;
    if (!(error instanceof Refused && error.earlier)) throw error;
    show(byId("outcome"));
    askAboutRepeat(error.earlier, offered);
  }
}

/** It asks in the dialog, where no press that was meant for Pay can land. @param {Api.Payment} earlier @param {NonNullable<typeof offer>} offered */
function askAboutRepeat(earlier, offered) {
  const { key, amount, from, to, memo } = earlier.order;
  const what = earlier.state === "pending" ? "is still on its way" : "has just gone";
  say(`Nothing was sent: the same amount ${what} to this receiver.`, "warn");
  const subject = [
    facts([
      ["Earlier payment", [inFull(amount, from), " to ", payee(to)]],
      ["Time", when(earlier.at)],
      ["Memo", memo && el("bdi", memo)],
      ["Key", el("code", key)],
      ["So far", describe(earlier)],
    ]),
  ];
  const text = "Nothing has been sent now. If you go on, the receiver is paid a second time.";
  ask({ title: `The same amount ${what}`, subject, text, verb: "Pay again" }, async () => {
    offer = { ...offered, order: { ...offered.order, repeat_check: { confirmed: key } } };
    void locked(pay, "Refused");
  });
}

/** The form cannot change under a request that was made from it. @param {() => Promise<void>} work @param {string} failure */
async function locked(work, failure) {
  const focused = document.activeElement;
  fields.disabled = confirmation.disabled = true;
  noteOutcomeSeen();
  show(byId("outcome"));
  await work().catch((error) => say(`${failure}: ${explain(error)}.`, "bad"));
  fields.disabled = confirmation.disabled = false;
  // Disabling took the focus away. It never goes to Pay, or a second Enter would pay unseen.
  if (document.activeElement !== document.body && document.activeElement !== focused) return;
  const isRefusedQuote = work === quote && !offer && focused instanceof HTMLElement;
  (isRefusedQuote ? focused : byId("result")).focus();
}

function noteEdit() {
  withdrawFirmQuote();
  withdrawOffer();
  noteOutcomeSeen();
  show(byId("outcome"));
  chooser.value = accountName();
  if (methodsOwner === accountName()) return;
  methodsOwner = undefined;
  methods.replaceChildren();
}

/** A payment that is being sent keeps its form. @param {string} name */
export function chooseAccount(name) {
  if (fields.disabled) return;
  field("account").value = name;
  noteEdit();
  refreshNow();
}

chooser.addEventListener("input", () => chooseAccount(chooser.value));
form.addEventListener("input", noteEdit);
addEventListener("pagehide", withdrawFirmQuote);
addEventListener("signout", withdrawFirmQuote);

form.addEventListener("submit", (event) => {
  event.preventDefault();
  withdrawOffer();
  void locked(quote, "No quote");
});

field("account").addEventListener("change", refreshNow);
confirmation.addEventListener("click", () => locked(pay, "Refused"));

/** The first thousand. Any other is typed. */
async function listAccounts() {
  /** @type {{ accounts: Api.Account[] }} */
  const { accounts } = await call("/v1/accounts");
  const names = accounts.map(({ name }) => name);
  offerOptions(chooser, names);
  // Whoever is in the field is about to type another name.
  const isUntouched = !listedAt && document.activeElement !== field("account");
  if (isUntouched) field("account").value ||= names.includes("main") ? "main" : (names[0] ?? "");
  [chooser.value, listedAt] = [accountName(), Date.now()];
}

/** @param {Api.Account} account */
function summary({ name, address, balances, frozen, closed }) {
  const none = {
    method: methodOf(address),
    balance: "0.00",
    overdrawn: "0.00",
    reserved: "0.00",
    overdue: "0.00",
    held: "0.00",
  };
  const tiles = (balances.length > 0 ? balances : [none]).map(
    ({ method, balance, overdrawn, reserved, ...it }) =>
      Number(overdrawn) > 0
        ? tile(method, money(overdrawn), "overdrawn", "warn")
        : tile(
            method,
            money(balance),
            el(
              "span",
              money(reserved),
              " reserved",
              Number(it.overdue) > 0 && el("span.warn", ", of which ", money(it.overdue), " is overdue"),
              heldParts(it).flatMap(([amount, what]) => [", and ", money(amount), ` more ${what}`]),
            ),
          ),
  );
  const states = [frozen && badge("frozen", "warn"), closed && badge("closed", "plain")];
  return [el("h2", `Account ${name}`, states, el("code.note", address)), el("div.tiles", tiles)];
}

export async function showAccount() {
  const own = customer();
  if (own) Object.assign(field("account"), { value: own, readOnly: true });
  else if (Date.now() - listedAt > LIST_MS) await listAccounts();
  const name = accountName();
  /** @type {[Api.Account | undefined, void]} */
  const [account] = await Promise.all([
    name ? call(accountPath(name)).catch(ignoreUnknownName) : undefined,
    readNames(),
  ]);
  // Another name may have been typed meanwhile.
  if (name !== accountName()) return;
  if (account) listMethods(name, account);
  show(
    byId("balances"),
    account ? summary(account) : el("p.empty", "Name an account of this node to see its balances."),
  );
  await Promise.all([showHistory(account), showRemittances(account)]);
}
