// Where the node's money is in each method: at the hub, or split among its peers' holds.

import { badge, bar, byId, card, el, show, table, tile } from "./dom.js";
import { fromUnits, money, percent, toUnits } from "./format.js";
import { peerLabel } from "./peers.js";
import { call } from "./client.js";

const COLOURS = ["accent", "blue", "good", "violet", "teal", "pink"];
const MAX_ROWS = 50;

/** Earned, and not yet captured from the peer's hold. @param {Api.Lane} lane */
const uncaptured = ({ counters }) => toUnits(counters.earned) - toUnits(counters.hold_in.captured);

/** @param {bigint[]} amounts */
const total = (amounts) => fromUnits(amounts.reduce((all, amount) => all + amount, 0n));

/** @param {Api.HubAccount} account @param {Api.Peer[]} peers */
function methodCard({ method, hub_up, available, owed_in_payouts, short }, peers) {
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
      peerLabel(peer),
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
    [method, hub_up ? badge("hub up", "good") : badge("hub down", "bad"), short && badge("short", "warn")],
    el(
      "div.tiles",
      tile("Free at the hub", money(available), "for top-ups and payouts", short ? "warn" : "plain"),
      tile("In holds", money(inHolds), "prepaid to peers, and split as below"),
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
export async function showFunding({ hub_accounts: accounts }) {
  /** @type {Api.Peer[]} */
  const peers = await call("/v1/peers");
  const cards = accounts.map((account) => methodCard(account, peers));
  show(
    byId("funding-page"),
    cards.length > 0 ? cards : card("Funding", el("p.empty", "No money at any hub yet.")),
  );
}
