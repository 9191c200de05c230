// A hub's console: the withdrawals to pay, the days, the members and approvals.

import { showApprovals } from "./approvals.js";
import { call, ignoreUnknownName, keepFresh, refreshNow, Refused } from "./client.js";
import { ask } from "./dialog.js";
import {
  badge,
  button,
  byId,
  card,
  el,
  elWith,
  facts,
  onPress,
  queue,
  revealPage,
  show,
  table,
} from "./dom.js";
import { askToChange } from "./editing.js";
import { exact, inFull, shortId, when } from "./format.js";
import { pager } from "./pager.js";

const ROWS = 50;
const KEY_LENGTH = 52;

/** @param {Record<string, string>} amounts By asset. */
const sums = (amounts) => Object.entries(amounts).map(([asset, amount]) => inFull(amount, asset));

/** @param {string} name @param {string} label @param {string} [value] */
const textField = (name, label, value = "") => [{ name, label, value, isText: true }];

/** @type {Hub.Withdrawal[]} */
let withdrawals = [];
const withdrawalPages = pager(byId("withdrawals"));

/** @param {Hub.Withdrawal} withdrawal */
const owedTo = ({ name, member, returns, note }) => [
  name ?? shortId(member),
  !!note && el("div.warn", note),
  returns !== null &&
    el("span.memo.note", "refused the deposit ", el("bdi", returns), ", which is its payer's"),
];

/** @param {Hub.Withdrawal} it */
const withdrawalRow = (it) => [
  it.number,
  el("span.note", when(it.at)),
  owedTo(it),
  inFull(it.amount, it.asset),
  [
    button("Confirm", "confirm", String(it.number)),
    it.returns === null && button("Fail", "fail", String(it.number)),
  ],
];

/** @param {Hub.Day} closed */
const dayRows = ({ day, closed_at: at, assets }) =>
  assets.map((it) => [
    day,
    el("span.note", when(at)),
    ...[it.available, it.in_holds, it.pending_withdrawals].map(exact),
    inFull(it.owed, it.asset),
  ]);

/** @returns {Promise<void>} */
async function showDay() {
  const query = withdrawalPages.query();
  /** @type {[{ withdrawals: Hub.Withdrawal[], next: number | null, owed: Record<string, string> }, Hub.Day[]]} */
  const [page, days] = await Promise.all([call(`/v1/withdrawals${query}`), call("/v1/days")]);
  if (page.withdrawals.length === 0 && withdrawalPages.stepBack()) return showDay();
  withdrawals = page.withdrawals.slice(0, ROWS);
  show(
    byId("withdrawals"),
    card(
      ["Withdrawals to pay", el("span.note", sums(page.owed).join(", "))],
      queue(
        query,
        table(
          ["Number", "Time", "~Member", ">Amount", ">"],
          withdrawals.map(withdrawalRow),
          "None is pending.",
        ),
      ),
      withdrawalPages.buttons(page.withdrawals.length > ROWS ? withdrawals[ROWS - 1].number : page.next),
    ),
  );
  const heads = ["Day", "~Closed", ">Available", ">In holds", ">Pending withdrawals", ">Owed in all"];
  show(
    byId("days"),
    card(
      ["Days", el("span.note", "what the bank should show")],
      table(heads, days.flatMap(dayRows), "None has been closed."),
      el("div.buttons", button("Close a day", "close", "")),
    ),
  );
}

/** @param {"Confirm" | "Fail"} verb @param {string} text @param {string} field @param {string} label */
const settling = (verb, text, field, label) => (/** @type {string} */ number) => {
  const it = withdrawals.find((other) => String(other.number) === number);
  if (!it) return;
  const subject = [
    facts([
      ["Member", owedTo(it)],
      ["Amount", inFull(it.amount, it.asset)],
      ["Fingerprint", el("code.memo", it.fingerprint)],
    ]),
  ];
  ask(
    { title: `${verb} withdrawal ${number}`, text, verb, subject, fields: textField(field, label) },
    async (typed) => {
      const [path, body] = [`/v1/withdrawals/${number}`, { [field]: typed[field] ?? "" }];
      const latest = verb === "Fail" ? await call(path) : undefined;
      if (latest?.state !== "confirmed") return call(`${path}/${verb.toLowerCase()}`, body);
      const warning = el(
        "p.bad",
        "Nothing was changed: it has been confirmed as paid, with the reference ",
        el("bdi", latest.note),
        ".",
      );
      const text = "Go on only if the bank has sent that payment back. The member then gets the money.";
      ask(
        { title: `Fail withdrawal ${number}`, text, verb: "It came back", subject: [warning, ...subject] },
        () => call(`${path}/fail`, { ...body, came_back: true }),
      );
    },
  );
};

onPress(byId("withdrawals"), {
  confirm: settling(
    "Confirm",
    "You have paid it, so it leaves the list.",
    "reference",
    "The bank's reference",
  ),
  fail: settling(
    "Fail",
    "The member gets the money back, so be sure that the bank has not paid it.",
    "reason",
    "Reason",
  ),
});

/** @param {string} day */
function checkDay(day) {
  if (new Date(day).toJSON()?.slice(0, 10) !== day)
    throw new Refused(400, "write the day as year-month-day, such as 2027-01-31");
}

const localDay = () => new Date().toLocaleDateString("sv");

/** The hub answers a repeat as it did the first request. @param {string} day */
async function closeDay(day) {
  checkDay(day);
  // The hub takes any day that has begun somewhere, and today could then never be closed.
  if (day > localDay()) throw new Refused(400, `${day} has not begun here, where it is ${localDay()}`);
  /** @type {Hub.Day[] | undefined} */
  const days = await call(`/v1/days?from=${day}`).catch(ignoreUnknownName);
  const closed = days?.find((it) => it.day === day);
  if (closed) throw new Refused(409, `${day} was already closed at ${when(closed.closed_at)}`);
  await call(`/v1/days/${day}`, {}, "PUT");
}

onPress(byId("days"), {
  close() {
    const [today, text] = [
      localDay(),
      "It ends now, for good. Whatever is booked later belongs to the next.",
    ];
    ask(
      { title: "Close a day", text, verb: "Close the day", fields: textField("day", "Day", today) },
      ({ day = today }) => closeDay(day),
    );
  },
});

/** @type {Hub.Member[]} */
let members = [];
let lastDay = "";
const [memberPages, search] = [
  pager(byId("member-list")),
  /** @type {HTMLInputElement} */ (byId("member-search")),
];
search.addEventListener("input", refreshNow);

/** @param {Hub.Member} member */
const memberRow = ({ key, name, connected, available }) => [
  [name ?? el("span.note", "no name"), " ", connected && badge("connected", "good")],
  shortId(key),
  sums(available).map((sum) => el("div", sum)),
  [button("Name", "rename", key), !!lastDay && button("Statement", "statement", key)],
];

/** Members are listed by key, and `a` is the lowest letter of one. @param {string} text A whole name, or the start of a key. */
async function find(text) {
  const before = /^[a-z2-7]{4,}$/.test(text) && text.slice(0, KEY_LENGTH / 2).padEnd(KEY_LENGTH, "a");
  /** @type {[Hub.Member | undefined, { members: Hub.Member[] }]} */
  const [named, page] = await Promise.all([
    call(`/v1/names/${encodeURIComponent(text)}`).catch(ignoreUnknownName),
    before ? call(`/v1/members?after=${before}`) : { members: [] },
  ]);
  const byKey = page.members.filter(({ key }) => key.startsWith(text) && key !== named?.key);
  return { members: named ? [named, ...byKey] : byKey };
}

async function showMembers() {
  const name = search.value.trim();
  /** @type {[{ members: Hub.Member[], next?: string }, Hub.Day[]]} */
  const [page, days] = await Promise.all([
    name ? find(name) : call(`/v1/members${memberPages.query()}`),
    call("/v1/days"),
  ]);
  [members, lastDay] = [page.members.slice(0, ROWS), days[0]?.day ?? ""];
  show(
    byId("member-list"),
    table(
      ["~Name", "Key", ">Available", ">"],
      members.map(memberRow),
      name ? "No member has that name or key." : "There are none.",
    ),
    !name && memberPages.buttons(page.members.length > ROWS ? members[ROWS - 1].key : page.next),
  );
}

/** @param {string} key @param {string} day */
async function download(key, day) {
  checkDay(day);
  const path = `/v1/members/${key}/days/${encodeURIComponent(day)}`;
  const whole = await call(path);
  while (whole.lines.length < whole.line_count) {
    const page = await call(`${path}?page=${whole.signatures.length}`);
    whole.lines.push(...page.lines);
    whole.signatures.push(...page.signatures);
  }
  const href = URL.createObjectURL(new Blob([JSON.stringify(whole, null, 2)], { type: "application/json" }));
  elWith("a", { href, download: `${whole.name ?? key}-${whole.day}.json` }).click();
  URL.revokeObjectURL(href);
}

onPress(byId("member-list"), {
  rename(key) {
    /** @param {Hub.Member[]} all */
    const nameIn = (all) => all.find((it) => it.key === key)?.name;
    askToChange({
      seen: nameIn(members),
      read: async () => nameIn((await find(key)).members),
      questionOf: (name) => ({
        title: "Name a member",
        text: "Commands take the name in place of the key.",
        verb: "Save",
        subject: [el("code.memo", key)],
        fields: textField("name", "Name", name ?? ""),
      }),
      write: (_, { name }, query) => call(`/v1/members/${key}?${query}`, { name }, "PUT"),
    });
  },
  statement(key) {
    const question = {
      title: "A day's statement",
      text: "It is signed, and tallow verify checks it.",
      verb: "Download",
    };
    ask({ ...question, fields: textField("day", "Day", lastDay) }, ({ day = lastDay }) => download(key, day));
  },
});

/** @type {Record<string, () => Promise<void>>} */
const PAGES = { day: showDay, members: showMembers, approvals: showApprovals };

function reveal() {
  const asked = location.hash.slice(1);
  const open = Object.hasOwn(PAGES, asked) ? asked : "day";
  revealPage(Object.keys(PAGES), open);
  return open;
}

async function showProblems() {
  /** @type {string[]} */
  let problems = [];
  try {
    ({ problems } = await call("/v1/status"));
  } finally {
    show(
      byId("problems"),
      problems.map((problem) => el("p", problem)),
    );
  }
}

addEventListener("hashchange", reveal);
await keepFresh(async () => {
  const open = reveal();
  await showProblems();
  await PAGES[open]();
});
