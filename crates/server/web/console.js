// The console. Each refresh asks for the status, and for what the open page needs and no more.

import { showAccounts } from "./accounts.js";
import { showApprovals } from "./approvals.js";
import { showBooks } from "./books.js";
import { accountPath, call, explain, keepFresh, Refused } from "./client.js";
import { showDesk } from "./desk.js";
import { badge, byId, el, revealPage, show } from "./dom.js";
import { hubOf, money, nodeOf, shortId } from "./format.js";
import { showFunding } from "./funding.js";
import { readNames, setOwnId } from "./names.js";
import { showNetwork } from "./network.js";
import { followOutbox, showOutbox } from "./outbox.js";
import { showOverview, showWithoutStatus } from "./overview.js";
import { showAccount } from "./pay.js";
import { showPeers } from "./peers.js";
import { showPrices } from "./prices.js";
import { customer, noteCaller } from "./session.js";
import { noteTraffic } from "./traffic.js";

const MAX_NAMED_PEERS = 3;

/** @type {Record<string, (status: Api.Status) => Promise<void>>} */
const PAGES = {
  overview: showOverview,
  peers: showPeers,
  network: showNetwork,
  funding: showFunding,
  books: showBooks,
  prices: showPrices,
  desk: showDesk,
  accounts: showAccounts,
  pay: showAccount,
  approvals: () => readNames().then(showApprovals),
};

/** @param {Api.Journal | undefined} journal */
function role(journal) {
  const { instance, is_standby: isStandby } = journal?.standby ?? {};
  return (
    !!instance &&
    badge(`${isStandby ? "standby" : "primary"}, instance ${instance}`, isStandby ? "warn" : "plain")
  );
}

/** @param {Api.Status} status */
function identity({
  id,
  hub_accounts: accounts,
  down_peers: peers,
  journal,
  awaiting_approval: awaited,
  caller,
}) {
  const hubs = new Set(accounts.filter(({ hub_up }) => !hub_up).map(({ method }) => hubOf(method)));
  const short = accounts.filter((account) => account.short);
  return [
    ...[...hubs].map((hub) => badge(`hub ${hub} down`, "bad")),
    ...peers.slice(0, MAX_NAMED_PEERS).map((peer) => badge(`peer ${peer} down`, "bad")),
    peers.length > MAX_NAMED_PEERS && badge(`${peers.length - MAX_NAMED_PEERS} more down`, "bad"),
    ...short.map(({ method }) => badge(`${method} short`, "warn")),
    !!awaited && badge(`${awaited} to approve`, "warn"),
    role(journal),
    el("span.note", "node ", shortId(id)),
    el("span.note", `as ${caller}`),
  ];
}

/** @param {string} sentence */
const inCents = (sentence) => sentence.replace(/\b\d+\.\d{2,}\b/g, (amount) => money(amount).textContent);

function openPage() {
  const asked = location.hash.slice(1);
  return customer() ? "pay" : Object.hasOwn(PAGES, asked) ? asked : "overview";
}

function reveal() {
  revealPage(Object.keys(PAGES), openPage());
  document.body.classList.toggle("customer", !!customer());
}

/** @returns {Promise<Api.Status>} */
async function readStatus() {
  try {
    return await call("/v1/status?probe=true");
  } catch (error) {
    noteTraffic(undefined);
    // A standby, or a node that is starting, has no status but does know its journal.
    const isUnavailable = error instanceof Refused && error.status === 503;
    const journal = isUnavailable ? await call("/v1/journal").catch(() => undefined) : undefined;
    show(byId("identity"), role(journal));
    showWithoutStatus(journal);
    throw error;
  }
}

/** @param {string} open */
async function refreshOperator(open) {
  /** @type {string[]} */
  let problems = [];
  try {
    const status = await readStatus();
    problems = status.problems.map((it) => (status.moves_due.includes(it) ? inCents(it) : it));
    setOwnId(status.id);
    noteCaller(status.caller);
    noteTraffic(status.traffic);
    show(byId("identity"), identity(status));
    await Promise.all([followOutbox(status.id), PAGES[open](status)]);
  } catch (error) {
    // The error is shown too, and may be one of the problems.
    problems = problems.filter((problem) => !explain(error).includes(problem));
    throw error;
  } finally {
    show(
      byId("problems"),
      problems.map((problem) => el("p", problem)),
    );
  }
}

/** It asks for nothing outside the account's own routes. @param {string} name */
async function refreshCustomer(name) {
  /** @type {Api.Account} */
  const { address } = await call(accountPath(name));
  setOwnId(nodeOf(address));
  show(byId("identity"), el("span.note", `Signed in as ${name}`));
  await Promise.all([followOutbox(nodeOf(address)), showAccount()]);
}

addEventListener("hashchange", reveal);

await keepFresh(async () => {
  const name = customer();
  reveal();
  try {
    await (name ? refreshCustomer(name) : refreshOperator(openPage()));
  } finally {
    showOutbox();
  }
});
