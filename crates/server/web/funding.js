// Where the node's money is in each method: at the hub, or split among its peers' holds.

import { call } from "./client.js";
import { badge, bar, button, byId, card, el, onPress, show, table, tile } from "./dom.js";
import { askToChange } from "./editing.js";
import { assetOf, fromUnits, hubOf, money, percent, toUnits, total } from "./format.js";
import { peerLabel, readPeers } from "./names.js";
import { showTreasury } from "./treasury.js";

const COLOURS = ["accent", "blue", "good", "violet", "teal", "pink"];
const MAX_ROWS = 50;

/** Earned, and not yet captured from the peer's hold. @param {Api.Lane} lane */
const uncaptured = ({ counters }) => toUnits(counters.earned) - toUnits(counters.hold_in.captured);

/** @type {Api.HubAccount[]} */
let accounts = [];

/** @param {Api.HubAccount} account @param {Api.Peer[]} peers @param {Api.Status} status */
function methodCard(
  { method, hub_up, available, owed_in_payouts, short, capital, committed, stranded },
  peers,
  status,
) {
  const isHung = status.hung_hubs.includes(hubOf(method));
  const hub = isHung
    ? badge("hub not answering", "warn")
    : hub_up
      ? badge("hub up", "good")
      : badge("hub down", "bad");
  const holds = peers
    .flatMap((peer) => peer.lanes.filter((lane) => lane.method === method).map((lane) => ({ peer, lane })))
    .toSorted((one, other) => Number(other.lane.limits?.hold ?? 0) - Number(one.lane.limits?.hold ?? 0));
  const inHolds = total(holds.map(({ lane }) => toUnits(lane.exposure)));
  /** @param {Api.Lane} lane */
  const share = (lane) => Number(lane.exposure) / Number(inHolds);
  /** @param {number} index */
  const colour = (index) => COLOURS[index % COLOURS.length];

  const rows = holds
    .slice(0, MAX_ROWS)
    .map(({ peer, lane }, index) => [
      peerLabel(peer, status),
      percent(share(lane)),
      bar([Number(lane.exposure) / Number(lane.limits?.hold), colour(index)]),
      lane.limits ? money(lane.limits.hold) : badge("closed", "plain"),
      money(lane.sendable),
      money(lane.receivable),
      money(fromUnits(uncaptured(lane))),
    ]);
  const heads = [
    "Peer",
    ">Share",
    "~Hold, against its limit",
    ">Limit",
    ">Can send",
    ">Can receive",
    ">To capture",
  ];
  return card(
    [
      method,
      hub,
      short && badge("short", "warn"),
      button("Capital", "capital", method, `Capital in ${method}`),
    ],
    el(
      "div.tiles",
      tile(
        "Free at the hub",
        money(hub_up && !isHung ? available : null),
        "for top-ups and payouts",
        short ? "warn" : "plain",
      ),
      tile("In holds", money(inHolds), "prepaid to peers, and split as below"),
      tile(
        "Capital committed",
        money(committed),
        el(
          "span",
          capital === null ? "no limit" : ["of ", money(capital)],
          Number(stranded) > 0 && [", ", money(stranded), " stranded"],
        ),
        Number(stranded) > 0 ? "bad" : "plain",
      ),
      tile("To capture", money(total(holds.map(({ lane }) => uncaptured(lane)))), "earned from peers"),
      tile("Payouts waiting", money(owed_in_payouts), "owed to customers"),
    ),
    el(
      "div.split",
      bar(
        ...holds.map(
          ({ peer, lane }, index) =>
            /** @type {[number, string, string]} */ ([share(lane), colour(index), peer.name ?? peer.id]),
        ),
      ),
    ),
    table(heads, rows, "No lane uses this method."),
    holds.length > MAX_ROWS &&
      el("p.empty", `${holds.length - MAX_ROWS} smaller holds are on the Peers page.`),
  );
}

/** @param {Api.Status} status */
export async function showFunding(status) {
  const [peers] = await Promise.all([readPeers(), showTreasury()]);
  accounts = status.hub_accounts;
  const cards = accounts.map((account) => methodCard(account, peers, status));
  show(
    byId("holdings"),
    cards.length > 0 ? cards : card("Funding", el("p.empty", "No money at any hub yet.")),
  );
}

/** @param {string} method */
function changeCapital(method) {
  /** @param {Api.HubAccount[]} all */
  const capitalIn = (all) => all.find((account) => account.method === method)?.capital;
  const text =
    "The most that all peers together are prepaid. Leave it empty to fund each lane to its hold limit.";
  askToChange({
    seen: capitalIn(accounts),
    read: async () => capitalIn((await call("/v1/status")).hub_accounts),
    questionOf: (capital) => ({
      title: `Capital in ${method}`,
      text,
      verb: "Save",
      fields: [
        { name: "capital", label: `Capital, in ${assetOf(method)}`, value: capital ?? "", isOptional: true },
      ],
    }),
    write: (_, { capital }, query) =>
      call(`/v1/capital/${method}?${query}`, capital ? { capital } : {}, capital ? "PUT" : "DELETE"),
  });
}

onPress(byId("funding-page"), { capital: changeCapital });
