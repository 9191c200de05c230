// The policy, and the requests that wait for a second person. A hub's console has the same page.

import { accountPath, call, explain, searchHistory } from "./client.js";
import { ask } from "./dialog.js";
import { badge, button, byId, card, el, facts, onPress, queue, show, table } from "./dom.js";
import { exact, methodOf, when } from "./format.js";
import { verdictOf, withNames } from "./names.js";
import { pager } from "./pager.js";

/** @type {Api.Approval[]} */
let listed = [];
const pages = pager(byId("approval-list"));

/** @param {Api.Approval} approval */
const asker = ({ by }) => by ?? "(admin)";

/** One that expires within this time, as a firm price does, stands out. */
const SOON_MS = 86_400_000;

/** @param {Api.Approval} approval */
const expiryOf = ({ expires_at: at }) => el(at - Date.now() < SOON_MS ? "span.warn" : "span.note", when(at));

/** @param {Api.Approval} approval */
const waitingRow = (approval) => [
  el("span.note", when(approval.at)),
  asker(approval),
  el("span.memo", approval.summary),
  expiryOf(approval),
  [button("Approve", "approve", approval.id), button("Reject", "reject", approval.id)],
];

/** @typedef {{ words: string, isSettled: boolean, rows?: number }} Sequel What keeps a request's money from its receiver. */

/** By the approval's id. @type {Map<string, { words: string, dueAt: number }>} */
const sequels = new Map();
/** Even what has arrived may come back. */
const SETTLED_MS = 60_000;
const MS_PER_ROW = 10;

/** @param {Api.Payment} payment @returns {Sequel} */
function ofPayment({ outcome }) {
  const words = {
    arrived: "",
    paid_out: "",
    nothing: "nothing arrived",
    back: "it came back",
    partial: "only part arrived",
  }[outcome];
  return { words: words ?? outcome.replace("_", " "), isSettled: words !== undefined };
}

/** @param {string} account @param {Record<string, string>} filter */
const search = (account, filter) => searchHistory(`${accountPath(account)}/history`, filter);

/** The first payments under a prefix that began after an approval, and have ended. @param {string} account @param {string} prefix @param {number} since @param {number} count */
async function endedUnder(account, prefix, since, count) {
  const found = await search(account, { kind: "sent", reference: prefix, since: String(since) });
  const own = found.flatMap(({ sent }) =>
    sent?.order.key.startsWith(prefix) && sent.at >= since ? [sent] : [],
  );
  return own.sort((one, other) => one.at - other.at).slice(0, count);
}

/** @type {Record<string, string>} */
const ESCAPES = { 0: "\0", n: "\n", r: "\r", t: "\t" };

/** The node's escapes are Rust's, and not JSON's. @param {string} quoted */
const unquote = (quoted) =>
  quoted
    .slice(1, -1)
    .replace(/\\(?:u\{(\w+)\}|(.))/g, (_, hex, letter) =>
      hex ? String.fromCodePoint(parseInt(hex, 16)) : (ESCAPES[letter] ?? letter),
    );

/** An approval only begins to move money, and names it only in its words. @param {Api.Approval} approval @returns {Promise<Sequel>} */
async function sequelOf({ summary, details, at, ended_at: endedAt }) {
  const since = endedAt ?? at;
  const [key] = details.flatMap((line) => /^key:? (".*")$/.exec(line)?.[1] ?? []);
  const [, verb, payer] = /^(Pay|Move) \S+ \S+ from (the node's capital|\S+) /.exec(summary) ?? [];
  const [, kind, id, holder] = /^Send \S+ \S+ from the (review|receipt) (\S+) of (\S+) /.exec(summary) ?? [];
  const [, count, employer, file] =
    /^Make (\d+) payments from (\S+) under the key (".*"): /.exec(summary) ?? [];
  if (verb === "Pay")
    return ofPayment(
      await call(`${accountPath(payer)}/payments?${new URLSearchParams({ key: unquote(key) })}`),
    );
  if (verb === "Move") {
    const [account, prefix] = payer.includes(" ") ? ["_node", "capital:"] : [payer, ""];
    const reference = prefix + unquote(key);
    const found = await search(account, { kind: "payout", reference, since: String(since) });
    const state = found.find(({ payout }) => payout?.key === reference)?.payout?.state ?? "pending";
    const words = typeof state === "object" ? "it came back" : state === "paid" ? "" : state;
    return { words, isSettled: state !== "pending" };
  }
  if (kind === "review") {
    const isSettled = (await call(`${accountPath(holder)}/reviews/${id}`)).state === "returned";
    return { words: isSettled ? "" : "it has not arrived", isSettled };
  }
  if (kind === "receipt") {
    const [refund] = await endedUnder(holder, `refund:${id}:`, since, 1);
    return refund ? ofPayment(refund) : { words: "it has not arrived", isSettled: false };
  }
  // Nothing in their keys tells these rows from other payments.
  if (/^Make \d+ payments from \S+ in the file /.test(summary))
    return { words: "run the file again to see what arrived", isSettled: true };
  if (!file) return { words: "", isSettled: true };
  const rows = Number(count);
  const ended = (await endedUnder(employer, `${unquote(file)}/`, since, rows)).map(ofPayment);
  const arrived = ended.filter(({ words }) => !words).length;
  const isSettled = ended.filter((it) => it.isSettled).length === rows;
  return { words: arrived < rows ? `${arrived} of ${rows} arrived` : "", isSettled, rows };
}

/** @param {Api.Approval} approval */
async function follow(approval) {
  const known = sequels.get(approval.id);
  if (approval.state !== "approved" || (known && Date.now() < known.dueAt)) return;
  /** @type {Sequel} */
  const unread = { words: known?.words ?? "outcome unknown", isSettled: false };
  const { words, isSettled, rows = 0 } = await sequelOf(approval).catch(() => unread);
  sequels.set(approval.id, { words, dueAt: Date.now() + (isSettled ? SETTLED_MS : 0) + rows * MS_PER_ROW });
}

/** @param {Api.Decision} decision */
function endedRow(decision) {
  if ("key_use" in decision) {
    const { at, order } = decision.key_use;
    return [el("span.note", when(at)), "secret.key", order, badge("no approval", "warn")];
  }
  const { id, at, ended_at: endedAt, summary, state, decided_by: by } = decision.approval;
  const sequel = sequels.get(id)?.words;
  return [
    el("span.note", when(endedAt ?? at)),
    asker(decision.approval),
    el("span.memo", summary),
    [
      badge(by ? `${state} by ${by}` : state, state === "approved" && !sequel ? "good" : "plain"),
      sequel && badge(sequel, "bad"),
    ],
  ];
}

/** @param {Api.ApprovalPage} page */
function policyOf({ policy, left, approvers }) {
  if (!policy)
    return el(
      "p.empty",
      "There is none, so nothing waits for a second person. See ",
      el("code", "policy set"),
      ".",
    );
  /** @param {"moves" | "credits"} purse */
  const allowances = (purse) => {
    const all = Object.entries(policy[purse]);
    if (all.length === 0) return "nothing";
    return all.map(([asset, most]) =>
      el("div", `${exact(most)} ${asset} in 24 hours, ${exact(left[purse][asset])} left`),
    );
  };
  return facts([
    ["Approvers", approvers.join(", ") || badge("none", "bad")],
    ["Move alone", allowances("moves")],
    ["Credit alone", allowances("credits")],
  ]);
}

/** @returns {Promise<void>} */
export async function showApprovals() {
  const query = pages.query();
  /** @type {Api.ApprovalPage} */
  const page = await call(`/v1/approvals${query}`);
  if (query !== pages.query() || (page.waiting.length === 0 && pages.stepBack())) return showApprovals();
  await Promise.all(page.recent.map((it) => "approval" in it && follow(it.approval)));
  listed = page.waiting;
  show(
    byId("approval-list"),
    card(
      ["Waiting for a second person", el("span.note", "oldest first")],
      queue(
        query,
        table(["Asked", "By", "~Request", "Expires", ">"], listed.map(waitingRow), "Nothing waits."),
      ),
      pages.buttons(page.next),
    ),
    card("Policy", policyOf(page)),
    card("Ended", table(["Time", "By", "~Request", "Outcome"], page.recent.map(endedRow), "Nothing yet.")),
  );
}

/** A detail has only the id of a node, and no currency for a minimum. @param {string} line @param {Api.Approval} approval */
function explained(line, { summary }) {
  const [, to = ""] = /^(?:Pay|Send) .* to (g\.tallow\.[^\s,]+|\w+@[\w-]+$)/.exec(summary) ?? [];
  const method = to.includes("@") ? to : methodOf(to);
  return withNames(
    method ? line.replace(/^((?:at least|exactly) \S+)(?= must arrive$)/, `$1 ${method}`) : line,
  );
}

/** @param {string} id @param {HTMLElement} place */
async function showCheck(id, place) {
  show(place, el("p.note", "If it names a payee, its receiver is being asked about that name…"));
  try {
    /** @type {Api.Check | null} */
    const check = await call(`/v1/approvals/${id}/check`);
    show(place, check && facts([["The receiver says", verdictOf(check)]]));
  } catch (error) {
    show(place, el("p.warn", `If it names a payee, that could not be checked: ${explain(error)}.`));
  }
}

/** @param {"Approve" | "Reject"} verb @param {string} text */
const deciding = (verb, text) => (/** @type {string} */ id) => {
  const approval = listed.find((it) => it.id === id);
  if (!approval) return;
  const subject = facts([
    ["Request", el("span.memo", approval.summary)],
    [
      "Details",
      approval.details.length > 0 &&
        approval.details.map((line) => el("span.memo", explained(line, approval))),
    ],
    ["Asked", `by ${asker(approval)}, ${when(approval.at)}`],
    ["Expires", expiryOf(approval)],
    ["Id", el("code", id)],
  ]);
  const check = el("div");
  // A hub makes no payments.
  const whenShown = verb === "Approve" && byId("pay-page") ? showCheck(id, check) : undefined;
  ask({ title: `${verb} this request`, text, verb, subject: [subject, check], whenShown }, () =>
    call(`/v1/approvals/${id}/${verb.toLowerCase()}`, {}),
  );
};

onPress(byId("approval-list"), {
  approve: deciding("Approve", "It is carried out at once."),
  reject: deciding("Reject", "It will not be carried out."),
});
