// Quote, then pay. Each quote gets one idempotency key, so pressing Pay again can never pay twice.

import { badge, byId, card, el, elWith, show, table, tile } from "./dom.js";
import { exact, fromUnits, money, shortId, toUnits, when } from "./format.js";
import { call, explain, Refused } from "./session.js";

const MILLION = 1_000_000n;
const HISTORY_ROWS = 12;

/** @type {Record<string, import("./dom.js").Tone>} */
const TONES = { complete: "good", paid: "good", pending: "warn", partial: "warn" };

const form = /** @type {HTMLFormElement} */ (byId("order"));
const fields = /** @type {HTMLFieldSetElement} */ (byId("fields"));
const confirmation = /** @type {HTMLButtonElement} */ (byId("confirm"));

/** @param {string} name */
const field = (name) => /** @type {HTMLInputElement} */ (form.elements.namedItem(name));
const accountPath = () => `/v1/accounts/${encodeURIComponent(field("account").value.trim())}`;

/** @param {string} address */
const methodOf = (address) => address.split(".").slice(3, 5).join("@");

/** @param {string} amount @param {string} method */
const inFull = (amount, method) => `${exact(amount)} ${method.split("@")[0]}`;

/** What the Pay button sends. @type {{ path: string, order: object } | undefined} */
let offer;
let hasListedAccounts = false;

function withdrawOffer() {
  [offer, confirmation.hidden] = [undefined, true];
}

/** @param {string} text @param {import("./dom.js").Tone} tone */
const say = (text, tone) => show(byId("outcome"), el(`span.${tone}`, text));

async function quote() {
  const [from, to, amount] = ["from", "to", "amount"].map((name) => field(name).value.trim());
  const query = new URLSearchParams({ ...(from && { from }), to, amount });
  /** @type {Api.Quote} */
  const quoted = await call(`${accountPath()}/quote?${query}`);
  const minimum = fromUnits(
    (toUnits(quoted.delivered) * (MILLION - BigInt(field("slippage").value))) / MILLION,
  );
  const key = `console-${crypto.getRandomValues(new BigUint64Array(2)).join("-")}`;
  const order = {
    key,
    from: quoted.from,
    to: quoted.to,
    amount: quoted.amount,
    minimum,
    memo: field("memo").value,
  };
  offer = { path: `${accountPath()}/payments`, order };

  const method = methodOf(quoted.to);
  const hops = quoted.route.map((hop) => [shortId(hop.node), hop.method, exact(hop.amount)]);
  show(
    byId("quote"),
    el(
      "div.tiles",
      tile(
        "Arrives",
        inFull(quoted.delivered, method),
        `at least ${inFull(minimum, method)}, or nothing is paid`,
      ),
    ),
    table(["Node", "~Method", ">Reaches it"], hops, "It stays on this node."),
  );
  show(confirmation, `Pay ${inFull(quoted.amount, quoted.from)}`);
  confirmation.hidden = false;
}

/** Whether the outcome is known. @param {NonNullable<typeof offer>} offered */
async function pay({ path, order }) {
  try {
    /** @type {Api.Payment} */
    const { state, sent, delivered, failure, order: made } = await call(path, order);
    if (state === "complete") {
      say(`Paid ${inFull(sent, made.from)}, and ${inFull(delivered, methodOf(made.to))} arrived.`, "good");
    } else if (state === "pending") {
      say("It is still pending. Press Pay to ask again: it will not be paid twice.", "warn");
    } else {
      say(`The payment is ${state}: ${failure?.message}. It cost ${inFull(sent, made.from)}.`, "bad");
    }
    return state !== "pending";
  } catch (error) {
    const isRefusal = error instanceof Refused && error.status < 500;
    const advice = "The outcome is unknown. Press Pay to ask again: it will not be paid twice.";
    say(isRefusal ? `Refused: ${explain(error)}.` : advice, "bad");
    return false;
  }
}

/** The form cannot change under a request that was made from it. @param {() => Promise<void>} work */
async function locked(work) {
  fields.disabled = confirmation.disabled = true;
  show(byId("outcome"));
  await work().catch((error) => say(`No quote: ${explain(error)}.`, "bad"));
  fields.disabled = confirmation.disabled = false;
}

form.addEventListener("input", () => {
  withdrawOffer();
  show(byId("quote"), el("p.empty", "Nothing is paid until you have seen a quote."));
});

form.addEventListener("submit", (event) => {
  event.preventDefault();
  withdrawOffer();
  void locked(quote);
});

// The next refresh reports any failure.
field("account").addEventListener("change", () => showAccount().catch(() => {}));

confirmation.addEventListener("click", () =>
  locked(async () => {
    if (offer && (await pay(offer))) withdrawOffer();
  }),
);

/** @param {Api.Activity} activity */
function historyRow({ sent, received, credit, payout }) {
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

async function statement() {
  /** @type {[Api.Account, { entries: Api.Activity[] }]} */
  const [account, history] = await Promise.all([
    call(accountPath()),
    call(`${accountPath()}/history?limit=${HISTORY_ROWS}`),
  ]);
  const methods = new Set([methodOf(account.address), ...account.balances.map(({ method }) => method)]);
  show(
    byId("methods"),
    [...methods].map((method) => el("option", method)),
  );
  const balances = account.balances.map(({ method, balance, overdrawn, reserved }) =>
    Number(overdrawn) > 0
      ? tile(method, money(overdrawn), "overdrawn", "warn")
      : tile(method, money(balance), el("span", money(reserved), " reserved")),
  );
  return card(
    [`Account ${account.name}`, el("code.note", account.address)],
    el("div.tiles", balances),
    table(["Time", "What", "State", "~Memo", ">Amount"], history.entries.map(historyRow), "No payments yet."),
  );
}

export async function showAccount() {
  if (!hasListedAccounts) await listAccounts();
  const unknown = card("Account", el("p.empty", "Name an account of this node to see its balances."));
  try {
    show(byId("statement"), field("account").value.trim() ? await statement() : unknown);
  } catch (error) {
    if (!(error instanceof Refused && [400, 404].includes(error.status))) throw error;
    show(byId("statement"), unknown);
  }
}
