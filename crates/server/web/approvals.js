// The policy, and the requests that wait for a second person. A hub's console has the same page.

import { call } from "./client.js";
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

/** @param {Api.Decision} decision */
function endedRow(decision) {
  if ("key_use" in decision) {
    const { at, order } = decision.key_use;
    return [el("span.note", when(at)), "secret.key", order, badge("no approval", "warn")];
  }
  const { at, ended_at: endedAt, summary, state, decided_by: by } = decision.approval;
  return [
    el("span.note", when(endedAt ?? at)),
    asker(decision.approval),
    el("span.memo", summary),
    badge(by ? `${state} by ${by}` : state, state === "approved" ? "good" : "plain"),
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
