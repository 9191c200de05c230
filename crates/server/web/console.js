// The console. Each refresh asks for the status, and for what the open page needs and no more.

import { badge, byId, el, show } from "./dom.js";
import { shortId } from "./format.js";
import { showFunding } from "./funding.js";
import { noteTraffic, showOverview } from "./overview.js";
import { followOutbox, showOutbox } from "./outbox.js";
import { showAccount } from "./pay.js";
import { showPeers } from "./peers.js";
import { showPrices } from "./prices.js";
import { call, explain, keepFresh } from "./client.js";

/** @type {Record<string, (status: Api.Status) => Promise<void>>} */
const PAGES = {
  overview: showOverview,
  peers: showPeers,
  funding: showFunding,
  prices: showPrices,
  pay: showAccount,
};

/** @param {Api.Status} status */
function identity({ id, hub_accounts: accounts }) {
  const down = new Set(accounts.filter(({ hub_up }) => !hub_up).map(({ method }) => method.split("@")[1]));
  const short = accounts.filter((account) => account.short);
  return [
    ...[...down].map((hub) => badge(`hub ${hub} down`, "bad")),
    ...short.map(({ method }) => badge(`${method} short`, "warn")),
    el("span.note", "node ", shortId(id)),
  ];
}

/** @param {string} open */
function reveal(open) {
  for (const page of Object.keys(PAGES)) byId(`${page}-page`).hidden = page !== open;
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.getAttribute("href") === `#${open}` ? "page" : null;
  }
}

await keepFresh(async () => {
  const asked = location.hash.slice(1);
  const open = Object.hasOwn(PAGES, asked) ? asked : "overview";
  /** @type {string[]} */
  let problems = [];
  try {
    /** @type {Api.Status} */
    const status = await call("/v1/status");
    problems = status.problems ?? [];
    noteTraffic(status);
    show(byId("identity"), identity(status));
    await Promise.all([followOutbox(status), PAGES[open](status)]);
  } catch (error) {
    // The error is shown too, and may be one of the problems.
    problems = problems.filter((problem) => !explain(error).includes(problem));
    throw error;
  } finally {
    show(
      byId("problems"),
      problems.map((problem) => el("p", problem)),
    );
    showOutbox();
    reveal(open);
  }
});
