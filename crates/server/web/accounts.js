// The node's accounts, by name, and the operator's control over them.

import { accountPath, call, ignoreUnknownName, refreshNow } from "./client.js";
import { ask } from "./dialog.js";
import { aimedSubjects, badge, button, byId, el, onPress, show, table } from "./dom.js";
import { askToChange } from "./editing.js";
import { figure, heldParts, inFull, money } from "./format.js";
import { chooseAccount } from "./pay.js";
import { showReviews } from "./reviews.js";
import { askToToggle } from "./stops.js";

const ROWS = 25;

const search = /** @type {HTMLInputElement} */ (byId("account-search"));
/** The last name on each earlier page. @type {string[]} */
let earlier = [];
/** @type {Api.Account[]} */
let listed = [];

/**
 * The first way to write `prefix`, in any case, that names after `floor` may begin with.
 * @param {string} prefix @param {string} floor @returns {string | undefined}
 */
function spellingFrom(prefix, floor) {
  if (!prefix) return "";
  for (const letter of new Set([prefix[0].toUpperCase(), prefix[0].toLowerCase()])) {
    if (letter < floor.slice(0, 1)) continue;
    const rest = spellingFrom(prefix.slice(1), letter === floor[0] ? floor.slice(1) : "");
    if (rest !== undefined) return letter + rest;
  }
}

/**
 * A page of the names after `after` that start with `prefix`, and perhaps more. People do not remember a name's case,
 * and the node lists capitals apart, so it skips from one spelling to the next.
 * @param {string} prefix
 */
async function find(prefix, after = "") {
  /** @type {Api.Account[]} */
  const found = [];
  while (found.length <= ROWS) {
    const spelling = spellingFrom(prefix, after);
    if (spelling === undefined) break;
    const start = spelling > after ? spelling : after;
    /** @type {[Api.Account | undefined, { accounts: Api.Account[] } | undefined]} */
    const [same, page] = await Promise.all([
      start > after ? call(accountPath(start)).catch(ignoreUnknownName) : undefined,
      call(`/v1/accounts?${new URLSearchParams(start ? { after: start } : {})}`).catch(ignoreUnknownName),
    ]);
    const accounts = [same ?? [], page?.accounts ?? []].flat();
    found.push(...accounts.filter(({ name }) => name?.toLowerCase().startsWith(prefix.toLowerCase())));
    const last = page?.accounts.at(-1);
    if (!last) break;
    after = last.name;
  }
  return found;
}

/** @param {Api.Account} account */
function row({ name, closed, frozen, screened, pays_out: paysOut, holder, balances, fee }) {
  const amounts = balances.map(({ method, balance, overdrawn, ...it }) =>
    el(
      "div",
      Number(overdrawn) > 0 ? el("span.bad", "−", money(overdrawn)) : money(balance),
      " ",
      el("span.note", method),
      heldParts(it).map(([amount, what]) => el("div.warn", money(amount), ` ${what}`)),
    ),
  );
  const fixed = Object.entries(fee?.fixed ?? {}).map(([method, amount]) => inFull(amount, method));
  const parts = [fixed.join(" or "), fee?.share_ppm && `${figure(fee.share_ppm / 1e4, 2)}%`].filter(Boolean);
  const [verb, screening] = [frozen ? "Unfreeze" : "Freeze", screened ? "Stop screening" : "Screen"];
  const payouts = paysOut ? "Stop payouts" : "Payouts";
  return [
    [name, holder && el("div.note", el("bdi.memo", holder))],
    [
      closed && badge("closed", "plain"),
      frozen && badge("frozen", "warn"),
      screened && badge("screened", "warn"),
      !closed && !frozen && !screened && badge("open", "good"),
      paysOut && badge("pays out", "plain"),
    ],
    parts.join(" + ") || el("span.note", "none"),
    amounts.length > 0 ? amounts : el("span.note", "nothing"),
    [
      button("View", "view", name, `View ${name}`),
      !closed && button("Name", "nameHolder", name, `Name on record for ${name}`),
      !closed && button(payouts, "payOut", name, `${payouts} by ${name}`),
      !closed && button(verb, "freeze", name, `${verb} ${name}`),
      !closed && button(screening, "screen", name, `${screening} ${name}`),
    ],
  ];
}

export async function showAccounts() {
  const [prefix, after] = [search.value.trim(), earlier.at(-1)];
  const [found] = await Promise.all([find(prefix, after), showReviews()]);
  if (prefix !== search.value.trim() || after !== earlier.at(-1)) return;
  const aimed = aimedSubjects(byId("account-list"));
  listed = found.filter(({ name }, place) => place < ROWS || aimed.has(name));
  show(
    byId("account-list"),
    table(
      ["Account", "State", "~Fee", ">Balances", ">"],
      listed.map(row),
      prefix ? "No name starts so." : "No accounts yet.",
    ),
    el(
      "div.buttons",
      !!after && button("Previous", "previous", ""),
      found.length > ROWS && button("Next", "next", ""),
    ),
  );
}

/** @param {string} name */
const shownAccount = (name) => listed.find((account) => account.name === name);
/** @param {string} name @returns {Promise<Api.Account>} */
const readAccount = (name) => call(accountPath(name));

/** @param {string} name */
const freeze = (name) =>
  askToToggle({
    subject: `account ${name}`,
    path: `${accountPath(name)}/freeze`,
    field: "frozen",
    orderedAt: shownAccount(name)?.frozen_at,
    read: async () => (await readAccount(name)).frozen_at,
    order: [
      "Freeze",
      "Nothing more leaves the account, and its pending payments stop. It can still receive.",
    ],
    lift: ["Unfreeze", "The account can pay again."],
  });

/** @param {string} name */
const screen = (name) =>
  askToToggle({
    subject: `account ${name}`,
    path: `${accountPath(name)}/screening`,
    field: "screened",
    orderedAt: shownAccount(name)?.screened_at,
    read: async () => (await readAccount(name)).screened_at,
    order: ["Screen", "What arrives for the account is held until you release or return it."],
    lift: [
      "Stop screening",
      "What arrives goes into the balance. What is already held still needs your decision.",
    ],
  });

/** @param {string} name */
const nameHolder = (name) =>
  askToChange({
    seen: shownAccount(name)?.holder,
    read: async () => (await readAccount(name)).holder,
    questionOf: (holder) => ({
      title: `Holder of account ${name}`,
      text: "Payers' checks are held against this name. One who gives a close name is told it.",
      verb: "Save",
      fields: [{ name: "holder", label: "Name", value: holder ?? "", isText: true, isOptional: true }],
    }),
    write: (_, { holder }, query) =>
      call(`${accountPath(name)}/holder?${query}`, { holder: holder || null }, "PUT"),
  });

/** @param {string} name */
function payOut(name) {
  const paysOut = !shownAccount(name)?.pays_out;
  const [verb, text] = paysOut
    ? ["Start payouts", "What arrives waits until the account says that it has paid it out, or returns it."]
    : [
        "Stop payouts",
        "What arrives goes into the balance. What already waits still needs the account's word.",
      ];
  ask({ title: `${verb} by account ${name}`, text, verb }, () =>
    call(`${accountPath(name)}/paying-out`, { pays_out: paysOut }, "PUT"),
  );
}

/** @param {string[]} names */
function turnTo(names) {
  earlier = names;
  refreshNow();
}

search.addEventListener("input", () => turnTo([]));
onPress(byId("accounts-page"), {
  freeze,
  screen,
  nameHolder,
  payOut,
  next: () => turnTo([...new Set([...earlier, listed[ROWS - 1].name])]),
  previous: () => turnTo(earlier.slice(0, -1)),
  view(name) {
    chooseAccount(name);
    location.hash = "pay";
  },
});
