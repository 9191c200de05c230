// An account's history: pending payments, then pages of what has ended, with a search and each entry's details.

import { accountPath, call, explain } from "./client.js";
import { inform } from "./dialog.js";
import { badge, button, byId, el, facts, onPress, show, table } from "./dom.js";
import { entriesOf } from "./entries.js";
import { money, when } from "./format.js";
import { openStatement } from "./statement.js";

const ROWS = 12;

/** @type {Record<string, import("./dom.js").Tone>} */
const TONES = {
  complete: "good",
  paid: "good",
  pending: "warn",
  partial: "warn",
  open: "plain",
  closed: "plain",
  void: "plain",
  held: "warn",
  returning: "warn",
  released: "good",
};

const form = /** @type {HTMLFormElement} */ (byId("search"));

/**
 * What is asked for. Every change makes a new one, so that a late answer for the last can be told apart.
 * @type {{ account?: string, filter: Record<string, string>, cursors: string[] }}
 */
let view = { filter: {}, cursors: [] };
/** @type {import("./entries.js").Entry[]} */
let shown = [];
/** @type {string | null} */
let next = null;

/** Only this page gains entries. The others are read once, since a search may cost the node much. */
const isLatest = () => view.cursors.length === 0 && Object.keys(view.filter).length === 0;

/** The node may give a short page before the end. @param {typeof view} asked @param {string} path */
async function readPage(asked, path) {
  /** @type {Api.Activity[]} */
  const entries = [];
  let before = asked.cursors.at(-1) ?? null;
  do {
    const query = { ...asked.filter, limit: String(ROWS - entries.length), ...(before && { before }) };
    const page = await call(`${path}/history?${new URLSearchParams(query)}`);
    entries.push(...page.entries);
    before = page.next;
  } while (before && entries.length < ROWS && asked === view);
  return { entries, before };
}

/** @param {import("./entries.js").Entry} entry */
const row = ({ id, at, kind, state, party, text, sign, amount, method }) => [
  el("span.note", when(at)),
  [kind, " ", party && el("span.note", kind === "Received" ? "from " : "to ", party)],
  badge(state, TONES[state] ?? "bad"),
  el("bdi.memo", text),
  [
    el(sign === "+" ? "span.good" : sign ? "span" : "span.note", sign, money(amount)),
    " ",
    el("span.note", method),
  ],
  button("Details", "details", id),
];

async function draw() {
  const asked = view;
  if (!asked.account) return;
  const path = accountPath(asked.account);
  /** @type {{ payments: Api.Payment[], next?: string }} */
  const pending = isLatest() ? await call(`${path}/payments?limit=${ROWS}`) : { payments: [] };
  const { entries, before } = await readPage(asked, path);
  if (asked !== view) return;
  // One that ended between the two answers is in both, and the later one is right.
  const all = [...pending.payments.map((sent) => ({ sent })), ...entries].flatMap(entriesOf);
  [shown, next] = [[...new Map(all.map((entry) => [entry.id, entry])).values()], before];
  const page = asked.cursors.length + 1;
  const whenEmpty = page > 1 ? "Nothing older." : isLatest() ? "No payments yet." : "Nothing matches.";
  show(
    byId("history"),
    table(["Time", "What", "State", "~Memo", ">Amount", ">"], shown.map(row), whenEmpty),
    el(
      "div.buttons",
      pending.next && el("span.note", `Only the oldest ${ROWS} pending payments are listed.`),
      (page > 1 || !!next) && [
        button("Newer", "newer", ""),
        el("span.note", `Page ${page}`),
        button("Older", "older", ""),
      ],
    ),
  );
  for (const [name, isEnd] of Object.entries({ newer: page === 1, older: !next })) {
    byId("history").querySelector(`[name=${name}]`)?.setAttribute("aria-disabled", String(isEnd));
  }
}

/** @param {Partial<typeof view>} change */
async function turnTo(change) {
  const asked = (view = { ...view, ...change });
  next = null;
  await draw().catch(
    (error) => asked === view && show(byId("history"), el("p.empty.bad", `Not read: ${explain(error)}.`)),
  );
}

/** @param {string | undefined} account */
export async function showHistory(account) {
  form.hidden = !account;
  if (account !== view.account) {
    view = { account, filter: {}, cursors: [] };
    form.reset();
    show(byId("history"));
  }
  if (isLatest()) await draw();
}

/** Midnight, where the reader is. @param {string} day @param {number} later In days. */
function midnight(day, later) {
  const date = new Date(`${day}T00:00`);
  return day && String(date.setDate(date.getDate() + later));
}

/** @param {string} name */
const typed = (name) => String(new FormData(form).get(name)).trim();
/** @param {Record<string, string>} query */
const withoutBlanks = (query) => Object.fromEntries(Object.entries(query).filter(([, value]) => value));
const period = () => withoutBlanks({ since: midnight(typed("first"), 0), until: midnight(typed("last"), 1) });

form.addEventListener("submit", (event) => {
  event.preventDefault();
  show(byId("history"), el("p.empty", "Searching…"));
  void turnTo({
    filter: withoutBlanks({ search: typed("text"), state: typed("state"), ...period() }),
    cursors: [],
  });
});

onPress(form, {
  statement: () =>
    view.account &&
    openStatement(view.account, /** @type {HTMLSelectElement} */ (byId("methods")).value, period()),
});

onPress(byId("history"), {
  older: () => next && turnTo({ cursors: [...view.cursors, next] }),
  newer: () => turnTo({ cursors: view.cursors.slice(0, -1) }),
  details(id) {
    const entry = shown.find((entry) => entry.id === id);
    if (!entry) return;
    const { kind, at, state, text, details } = entry;
    inform(`${kind}, ${when(at)}`, facts([["State", state], ["Memo", text && el("bdi", text)], ...details]));
  },
});
