// Quote, then pay. The Pay button sends the order that the quote shows, and goes when the form no longer matches it.

import { call, explain, Refused } from "./client.js";
import { badge, byId, card, el, elWith, show, table, tile } from "./dom.js";
import { exact, fromUnits, inFull, methodOf, money, shortId, toUnits, when } from "./format.js";
import { describe, isOutstanding, send, showOutbox } from "./outbox.js";

const MILLION = 1_000_000n;
const HISTORY_ROWS = 12;

/** @type {Record<string, import("./dom.js").Tone>} */
const TONES = { complete: "good", paid: "good", pending: "warn", partial: "warn" };

const form = /** @type {HTMLFormElement} */ (byId("order"));
const fields = /** @type {HTMLFieldSetElement} */ (byId("fields"));
const methods = /** @type {HTMLSelectElement} */ (byId("methods"));
const confirmation = /** @type {HTMLButtonElement} */ (byId("confirm"));

/** @param {string} name */
const field = (name) => /** @type {HTMLInputElement} */ (form.elements.namedItem(name));
const accountName = () => field("account").value.trim();
/** @param {string} account */
const pathOf = (account) => `/v1/accounts/${encodeURIComponent(account)}`;
const formValues = () =>
  JSON.stringify(["account", "from", "to", "amount", "slippage", "memo"].map((name) => field(name).value));

/** What the Pay button sends. @type {{ account: string, order: Api.NewPayment, formValues: string } | undefined} */
let offer;
/** The account whose methods "From" lists. @type {string | undefined} */
let methodsOwner;
let hasListedAccounts = false;

function withdrawOffer() {
  [offer, confirmation.hidden] = [undefined, true];
  show(byId("quote"), el("p.empty", "Nothing is paid until you have seen a quote."));
}

/** @param {string} text @param {import("./dom.js").Tone} tone */
const say = (text, tone) => show(byId("outcome"), el(`span.${tone}`, text));

/** Another account starts at its home method. After that, options are only added, so the choice never moves. @param {string} name @param {Api.Account} account */
function listMethods(name, { address, balances }) {
  if (methodsOwner !== name) methods.replaceChildren();
  methodsOwner = name;
  for (const method of [methodOf(address), ...balances.map(({ method }) => method)]) {
    if (![...methods.options].some(({ value }) => value === method)) methods.append(el("option", method));
  }
}

async function quote() {
  const name = accountName();
  if (methodsOwner !== name) listMethods(name, await call(pathOf(name)));
  const [from, to, amount] = ["from", "to", "amount"].map((name) => field(name).value.trim());
  const [slippage, memo, asked] = [BigInt(field("slippage").value), field("memo").value, formValues()];
  const mode = "auto";
  /** @type {Api.Quote} */
  const quoted = await call(`${pathOf(name)}/quote?${new URLSearchParams({ from, to, amount, mode })}`);
  const minimum = fromUnits((toUnits(quoted.delivered) * (MILLION - slippage)) / MILLION);
  const key = `console-${Date.now()}-${crypto.getRandomValues(new BigUint64Array(1))}`;
  const order = { key, from: quoted.from, to: quoted.to, amount: quoted.amount, minimum, mode, memo };
  offer = { account: name, order, formValues: asked };

  const method = methodOf(quoted.to);
  const hops = quoted.route.map((hop) => [shortId(hop.node), hop.method, exact(hop.amount)]);
  show(
    byId("quote"),
    el("p", `From ${name} in ${order.from} to `, el("code", order.to)),
    el("div.tiles", tile("Arrives", inFull(quoted.delivered, method), `at least ${inFull(minimum, method)}`)),
    el(
      "p.note",
      "It may go in pieces. If the network runs out of room, only part arrives, and you pay only for that part.",
    ),
    quoted.needs_minimum && el("p.warn", `Check this rate yourself: ${quoted.needs_minimum}.`),
    table(["Node", "~Method", ">Reaches it"], hops, "It stays on this node."),
  );
  show(confirmation, `Pay ${inFull(order.amount, order.from)}`);
  confirmation.hidden = false;
}

async function pay() {
  // A browser or an extension can change a field without an event.
  if (offer?.formValues !== formValues()) {
    withdrawOffer();
    return say("Nothing was sent: the form has changed since the quote.", "warn");
  }
  const { account, order } = offer;
  if (isOutstanding(account, order.to)) {
    showOutbox();
    return say(
      "Nothing was sent: an earlier payment to this receiver is shown above. Dismiss it once it has ended.",
      "warn",
    );
  }
  withdrawOffer();
  say(`Paying ${inFull(order.amount, order.from)}…`, "plain");
  const payment = await send(account, order);
  if (payment) say(...describe(payment));
  else show(byId("outcome"));
}

/** The form cannot change under a request that was made from it. @param {() => Promise<void>} work @param {string} failure */
async function locked(work, failure) {
  fields.disabled = confirmation.disabled = true;
  show(byId("outcome"));
  await work().catch((error) => say(`${failure}: ${explain(error)}.`, "bad"));
  fields.disabled = confirmation.disabled = false;
}

form.addEventListener("input", () => {
  withdrawOffer();
  if (methodsOwner === accountName()) return;
  methodsOwner = undefined;
  methods.replaceChildren();
});

form.addEventListener("submit", (event) => {
  event.preventDefault();
  withdrawOffer();
  void locked(quote, "No quote");
});

// The next refresh reports any failure.
field("account").addEventListener("change", () => showAccount().catch(() => {}));

confirmation.addEventListener("click", () => locked(pay, "Refused"));

/** @param {Api.Activity} activity */
function historyRow({ sent, received, credit, payout, reversal, fee, invoice }) {
  /** @param {{ at: number, method: string }} what @param {string} kind @param {string} amount @param {string} state @param {string} text */
  const row = ({ at, method }, kind, amount, state, text) => [
    el("span.note", when(at)),
    kind,
    badge(state, TONES[state] ?? "bad"),
    el("bdi.memo", text),
    [money(amount), " ", el("span.note", method)],
  ];
  if (sent)
    return row({ at: sent.at, method: sent.order.from }, "Sent", sent.sent, sent.state, sent.order.memo);
  if (received) return row(received, "Received", received.delivered, "paid", received.memo);
  if (credit) return row(credit, "Credit", credit.amount, "paid", credit.key);
  if (reversal) return row(reversal, "Reversal", reversal.amount, "paid", reversal.key);
  if (fee) return row(fee, "Fee", fee.amount, "paid", fee.key);
  if (invoice) {
    const { at, address, amount, state, reference } = invoice;
    const method = address.split(".").slice(3, 5).join("@");
    return row({ at, method }, "Invoice", amount, state === "open" ? "pending" : state, reference);
  }
  if (!payout) return [];
  return row(
    payout,
    "Payout",
    payout.amount,
    typeof payout.state === "string" ? payout.state : "returned",
    payout.key,
  );
}

async function listAccounts() {
  /** @type {{ accounts: Api.Account[] }} */
  const { accounts } = await call("/v1/accounts");
  show(
    byId("accounts"),
    accounts.map(({ name }) => elWith("option", { value: name })),
  );
  field("account").value ||= (accounts.find(({ name }) => name === "main") ?? accounts[0])?.name ?? "";
  hasListedAccounts = true;
}

/** @param {string} name */
async function statement(name) {
  /** @type {[Api.Account, { entries: Api.Activity[] }, { payments: Api.Payment[] }]} */
  const [account, history, pending] = await Promise.all([
    call(pathOf(name)),
    call(`${pathOf(name)}/history?limit=${HISTORY_ROWS}`),
    call(`${pathOf(name)}/payments?limit=${HISTORY_ROWS}`),
  ]);
  if (name === accountName()) listMethods(name, account);
  const balances = account.balances.map(({ method, balance, overdrawn, reserved }) =>
    Number(overdrawn) > 0
      ? tile(method, money(overdrawn), "overdrawn", "warn")
      : tile(method, money(balance), el("span", money(reserved), " reserved")),
  );
  // Those that were sent from elsewhere are only here, so each shows its key and its whole amount.
  const open = pending.payments.map(({ order, ...payment }) => ({
    sent: { ...payment, sent: order.amount, order: { ...order, memo: `${order.memo} (key ${order.key})` } },
  }));
  const rows = [...open, ...history.entries].map(historyRow);
  return card(
    [`Account ${account.name}`, el("code.note", account.address)],
    el("div.tiles", balances),
    table(["Time", "What", "State", "~Memo", ">Amount"], rows, "No payments yet."),
  );
}

export async function showAccount() {
  if (!hasListedAccounts) await listAccounts();
  const unknown = card("Account", el("p.empty", "Name an account of this node to see its balances."));
  const name = accountName();
  let shown = unknown;
  try {
    if (name) shown = await statement(name);
  } catch (error) {
    if (!(error instanceof Refused && [400, 404].includes(error.status))) throw error;
  }
  // Another name may have been typed meanwhile.
  if (name === accountName()) show(byId("statement"), shown);
}
