// An account's history: pending payments, then pages of what has ended, with a search and each entry's details.

import { accountPath, call, explain, pendingOf } from "./client.js";
import { inform } from "./dialog.js";
import { aimedSubjects, badge, button, byId, el, facts, offer, onPress, show, table } from "./dom.js";
import { entriesOf, payeeOf } from "./entries.js";
import { methodsOf, money, toUnits, total, when } from "./format.js";
import { nodesNamed } from "./names.js";
import { RECOURSE, recourseFor } from "./recourse.js";
import { openStatement } from "./statement.js";

const ROWS = 12;
/** A search may cost the node much, so it rests this many times as long as it took before it is read again. */
const REST = 10;

/** @type {Record<string, import("./dom.js").Tone>} */
const TONES = {
  complete: "good",
  paid: "good",
  pending: "warn",
  partial: "warn",
  arriving: "warn",
  open: "plain",
  closed: "plain",
  void: "plain",
  held: "warn",
  returning: "warn",
  released: "good",
  waiting: "warn",
  taken: "warn",
  "paid out": "good",
  credited: "good",
  cancelled: "plain",
  "partly returned": "warn",
};

const form = /** @type {HTMLFormElement} */ (byId("search"));
const methods = /** @type {HTMLSelectElement} */ (byId("statement-method"));

/**
 * What is asked for. Every change makes a new one, so that a late answer for the last can be told apart.
 * @type {{ account?: string, filter: Record<string, string>, cursors: string[] }}
 */
let view = { filter: {}, cursors: [] };
/** @type {import("./entries.js").Entry[]} */
let shown = [];
/** @type {string | null} */
let next = null;
let rereadAt = 0;

/** This page is cheap to read. */
const isLatest = () => view.cursors.length === 0 && Object.keys(view.filter).length === 0;

/** @param {(string | null)[]} texts @param {string} wanted */
const mentions = (texts, wanted) => texts.some((text) => text?.toLowerCase().includes(wanted.toLowerCase()));

/** A row names its receiver as "dora at east", of which the node knows only the account. @param {string} [search] */
const accountIn = (search) => search?.match(/^([\w-]+) at \S/i)?.[1];

/** @param {import("./entries.js").Entry} entry @param {string} search */
const readsAs = ({ party, text, amount, method }, search) =>
  mentions([party instanceof Node ? party.textContent : null, text], search) ||
  `${money(amount).textContent} ${method}`.replaceAll(",", "").startsWith(search.replaceAll(",", ""));

/** No history has them yet, so they are searched here. @param {typeof view} asked @param {string} path */
async function readPending({ filter: { search = "", state, since, until }, cursors }, path) {
  /** @type {Api.Payment[]} */
  const found = [];
  /** @param {Api.Payment} it */
  const matches = (it) =>
    it.state === (state ?? it.state) &&
    it.at >= Number(since ?? 0) &&
    it.at < Number(until ?? Infinity) &&
    (mentions([it.order.key, it.order.to, it.id], search) || readsAs(entriesOf({ sent: it })[0], search));
  if (cursors.length > 0) return found;
  for await (const payment of pendingOf(path, search || state || since || until ? 1000 : ROWS + 1)) {
    if (matches(payment)) found.push(payment);
    if (found.length > ROWS) break;
  }
  return found;
}

/** The orders of payments that came back, by account and key. @type {Map<string, Api.Payment["order"] | undefined>} */
const orders = new Map();

/** A payment's row does not follow its return, and a return's has only the payment's key. @param {Api.Activity} entry @param {string} path @returns {Promise<Api.Activity>} */
async function withReturn(entry, path) {
  const { sent, return: back } = entry;
  /** @param {string} key */
  const read = (key) => call(`${path}/payments?${new URLSearchParams({ key })}`);
  if (back) {
    const name = `${path} ${back.key}`;
    if (!orders.has(name)) orders.set(name, (await read(back.key).catch(() => undefined))?.order);
    return { return: { ...back, order: orders.get(name) } };
  }
  // One that names a payee has a new row as soon as its receiver says that it comes back.
  const mayHaveTurned = sent?.outcome === "arrived" && sent.order.mode === "atomic" && !sent.order.payee;
  if (!sent || (sent.outcome !== "coming_back" && !mayHaveTurned)) return entry;
  return { sent: await read(sent.order.key) };
}

/** By account, method and the id of a plain payment: the receipts that name it. They are newer, and so are read first. @type {Map<string, Map<string | null, bigint>>} */
const paidBack = new Map();

/** A plain payment comes back as a payment of its own. @param {Api.Activity} entry @param {string} path @returns {Api.Activity} */
function withPaidBack(entry, path) {
  const { sent, received } = entry;
  const [, id] = /^(?:return|refund) of (\w+)$/.exec(received?.memo ?? "") ?? [];
  if (received && id) {
    const [name, { delivered, withheld = "0" }] = [`${path} ${received.method} ${id}`, received];
    paidBack.set(
      name,
      (paidBack.get(name) ?? new Map()).set(received.id, toUnits(delivered) - toUnits(withheld)),
    );
  }
  const amounts = sent && paidBack.get(`${path} ${sent.order.from} ${sent.id}`);
  return amounts ? { sent: { ...sent, paid_back: total([...amounts.values()]) } } : entry;
}

/** The node may give a short page before the end. @param {typeof view} asked @param {string} path */
async function readPage(asked, path) {
  /** @type {import("./entries.js").Entry[]} */
  const entries = [];
  const search = accountIn(asked.filter.search);
  const aliases = !search && asked.filter.search && nodesNamed(asked.filter.search).join();
  let before = asked.cursors.at(-1) ?? null;
  do {
    const limit = String(ROWS - entries.length);
    const query = {
      ...asked.filter,
      ...(search && { search }),
      ...(aliases && { aliases }),
      limit,
      ...(before && { before }),
    };
    /** @type {{ entries: Api.Activity[], next: string | null }} */
    const page = await call(`${path}/history?${new URLSearchParams(query)}`);
    // A key may have such words too, and the node has then found it by the first.
    const isWanted = (/** @type {import("./entries.js").Entry} */ it) =>
      !search || readsAs(it, asked.filter.search) || mentions([it.id], asked.filter.search);
    const current = await Promise.all(page.entries.map((entry) => withReturn(entry, path)));
    entries.push(...current.flatMap((entry) => entriesOf(withPaidBack(entry, path))).filter(isWanted));
    before = page.next;
  } while (before && entries.length < ROWS && asked === view);
  return { entries, before };
}

/** @param {import("./entries.js").Entry} entry */
const row = ({ id, at, changedAt = at, kind, state, party, payee, text, sign, amount, method }) => [
  [el("span.note", when(changedAt)), changedAt - at >= 1000 && el("div.note", `began ${when(at)}`)],
  [
    payee && el("span.memo", payeeOf(payee)),
    kind,
    " ",
    party && el("span.note", kind === "Received" ? "from " : "to ", party),
  ],
  badge(state, TONES[state] ?? "bad"),
  el("bdi.memo", text),
  [
    el(sign === "+" ? "span.good" : sign ? "span" : "span.note", sign, money(amount)),
    " ",
    el("span.note", method),
  ],
  button("Details", "details", id),
];

/** The details that were last opened, which follow their entry. @type {{ id: string, content: HTMLElement } | undefined} */
let opened;

/** @param {(typeof shown)[number]} entry */
const factsOf = ({ state, text, details, remittance }) => [
  facts([["State", state], ["Memo", text && el("bdi", text)], ...details]),
  remittance && recourseFor(remittance),
];

async function draw() {
  const asked = view;
  if (!asked.account) return;
  const path = accountPath(asked.account);
  const pending = await readPending(asked, path);
  const { entries, before } = await readPage(asked, path);
  if (asked !== view) return;
  // One that ended between the two answers is in both, and the later one is right.
  const all = [...pending.slice(0, ROWS).flatMap((sent) => entriesOf({ sent })), ...entries];
  // An entry leaves a page only because newer ones have come.
  const aimed = aimedSubjects(byId("history"));
  all.push(...shown.filter(({ id }) => aimed.has(id) && all.every((entry) => entry.id !== id)));
  [shown, next] = [[...new Map(all.map((entry) => [entry.id, entry])).values()], before];
  const entry = shown.find(({ id }) => id === opened?.id);
  if (opened && entry) show(opened.content, factsOf(entry));
  const page = asked.cursors.length + 1;
  const whenEmpty = page > 1 ? "Nothing older." : isLatest() ? "No payments yet." : "Nothing matches.";
  show(
    byId("history"),
    table(["Time", "What", "State", "~Memo", ">Amount", ">"], shown.map(row), whenEmpty),
    el(
      "div.buttons",
      pending.length > ROWS && el("span.note", `Only the oldest ${ROWS} pending payments are listed.`),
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

async function drawAside() {
  const [asked, began] = [view, performance.now()];
  rereadAt = Infinity;
  await draw().catch(
    (error) => asked === view && show(byId("history"), el("p.empty.bad", `Not read: ${explain(error)}.`)),
  );
  if (asked === view) rereadAt = performance.now() + REST * (performance.now() - began);
}

/** @param {Partial<typeof view>} change */
function turnTo(change) {
  [view, next] = [{ ...view, ...change }, null];
  void drawAside();
}

/** @param {Api.Account | undefined} account */
export async function showHistory(account) {
  form.hidden = !account;
  if (account?.name !== view.account) {
    view = { account: account?.name, filter: {}, cursors: [] };
    form.reset();
    methods.replaceChildren();
    show(byId("history"));
  }
  if (account) offer(methods, methodsOf(account));
  const isEmptied = !byId("history").hasChildNodes() && rereadAt < Infinity;
  if (isLatest()) await draw();
  else if (isEmptied || performance.now() > rereadAt) void drawAside();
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
  turnTo({
    filter: withoutBlanks({ search: typed("text"), state: typed("state"), ...period() }),
    cursors: [],
  });
});

form.addEventListener("input", ({ target }) => {
  if (target === form.elements.namedItem("text") && !typed("text") && view.filter.search)
    form.requestSubmit();
});

onPress(form, {
  statement: () => view.account && openStatement(view.account, methods.value, period()),
});

onPress(byId("history"), {
  older: () => next && turnTo({ cursors: [...view.cursors, next] }),
  newer: () => turnTo({ cursors: view.cursors.slice(0, -1) }),
  details(id) {
    const entry = shown.find((entry) => entry.id === id);
    if (!entry) return;
    opened = { id, content: el("div", factsOf(entry)) };
    const latest = () => (shown.find((it) => it.id === id) ?? entry).remittance;
    for (const [name, act] of Object.entries(RECOURSE))
      onPress(opened.content, { [name]: () => act(/** @type {Api.Payment} */ (latest())) });
    inform(`${entry.kind}, ${when(entry.at)}`, opened.content);
  },
});
