// The policy, and the requests that wait for a second person. A hub's console has the same page.

import { accountPath, call } from "./client.js";
import { ask } from "./dialog.js";
import { badge, button, byId, card, el, facts, onPress, show, table } from "./dom.js";
import { exact, when } from "./format.js";

/** @type {Api.Approval[]} */
let listed = [];

/** @param {Api.Approval} approval */
const asker = ({ by }) => by ?? "(admin)";

/** @param {Api.Approval} approval */
const waitingRow = (approval) => [
  el("span.note", when(approval.at)),
  asker(approval),
  el("span.memo", approval.summary),
  [button("Approve", "approve", approval.id), button("Reject", "reject", approval.id)],
];

/** What keeps the money of an approved request from its receiver, by the approval's id. @type {Map<string, { words: string, isFinal: boolean }>} */
const sequels = new Map();

/** An approval only begins a payment or a return, and names it only in its words. @param {Api.Approval} approval */
async function follow({ id, state, summary, details }) {
  if (state !== "approved" || sequels.get(id)?.isFinal) return;
  const [, payer] = /^Pay \S+ \S+ from (\S+) to /.exec(summary) ?? [];
  const [key] = details.flatMap((line) => /^key:? (".*")$/.exec(line)?.[1] ?? []);
  const [, review, holder] = /^Send \S+ \S+ from the review (\S+) of (\S+) /.exec(summary) ?? [];
  if (payer && key) {
    /** @type {Api.Payment} */
    const { outcome } = await call(
      `${accountPath(payer)}/payments?${new URLSearchParams({ key: JSON.parse(key) })}`,
    );
    const words = {
      arrived: "",
      paid_out: "",
      nothing: "nothing arrived",
      back: "it came back",
      partial: "only part arrived",
    }[outcome];
    sequels.set(id, { words: words ?? outcome.replace("_", " "), isFinal: words !== undefined });
  } else if (review) {
    const isFinal = (await call(`${accountPath(holder)}/reviews/${review}`)).state === "returned";
    sequels.set(id, { words: isFinal ? "" : "it has not arrived", isFinal });
  }
}

export async function allWaiting() {
  /** @type {Api.Approval[]} */
  const all = [];
  let after = "";
  do {
    const page = await call(`/v1/approvals?${new URLSearchParams(after ? { after } : {})}`);
    all.push(...page.waiting);
    after = page.next;
  } while (after);
  return all;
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

export async function showApprovals() {
  /** @type {Api.ApprovalPage} */
  const page = await call("/v1/approvals");
  // One that cannot be read now is asked about at the next refresh.
  await Promise.allSettled(page.recent.map((it) => "approval" in it && follow(it.approval)));
  listed = page.waiting;
  show(
    byId("approval-list"),
    card(
      [
        "Waiting for a second person",
        el("span.note", page.next ? `the oldest ${listed.length}` : "oldest first"),
      ],
      table(["Asked", "By", "~Request", ">"], listed.map(waitingRow), "Nothing waits."),
    ),
    card("Policy", policyOf(page)),
    card("Ended", table(["Time", "By", "~Request", "Outcome"], page.recent.map(endedRow), "Nothing yet.")),
  );
}

/** @param {"Approve" | "Reject"} verb @param {string} text */
const deciding = (verb, text) => (/** @type {string} */ id) => {
  const approval = listed.find((it) => it.id === id);
  if (!approval) return;
  const subject = facts([
    ["Request", el("span.memo", approval.summary)],
    ["Details", approval.details.length > 0 && approval.details.map((line) => el("span.memo", line))],
    ["Asked", `by ${asker(approval)}, ${when(approval.at)}`],
    ["Id", el("code", id)],
  ]);
  ask({ title: `${verb} this request`, text, verb, subject: [subject] }, () =>
    call(`/v1/approvals/${id}/${verb.toLowerCase()}`, {}),
  );
};

onPress(byId("approval-list"), {
  approve: deciding("Approve", "It is carried out at once."),
  reject: deciding("Reject", "It will not be carried out."),
});
