// Each lane's exposure against its bound.

import { badge, bar, byId, el, elWith, show, table } from "./dom.js";
import { figure, money, percent, shortId } from "./format.js";
import { call } from "./client.js";

/** The filter finds the rest. */
const MAX_ROWS = 100;
/** The share of its limit under which the node itself calls a hold low. */
const LOW = 0.25;
const NAMES = new Intl.Collator("en", { numeric: true });

const filter = /** @type {HTMLInputElement} */ (byId("filter"));
/** @type {Api.Peer[]} */
let known = [];

/** @param {Api.Peer} peer */
export function peerLabel({ name, id, up, frozen }) {
  const state = up ? "up" : "down";
  const dot = elWith(`i.dot.${up ? "good" : "bad"}`, { title: state, role: "img", "aria-label": state });
  return [dot, name ?? shortId(id), !name && badge("removed", "plain"), frozen && badge("frozen", "warn")];
}

/** @param {Api.Lane} lane */
export function exposureBar(lane) {
  const [loss, exposure, bound] = [lane.loss, lane.exposure, lane.bound].map(Number);
  const flying = Math.min(Number(lane.flying_out.value), exposure - loss);
  return bar(
    [loss / bound, "bad", "Lost"],
    [flying / bound, "blue", "In flight"],
    [(exposure - loss - flying) / bound, "accent", "Prepaid"],
  );
}

/** @param {Api.Peer} peer @param {Api.Lane} lane */
function trouble(peer, lane) {
  if (Number(lane.loss) > 0) return 3;
  if (!lane.limits) return 0;
  return peer.up ? Number(Number(lane.exposure) < LOW * Number(lane.limits.hold)) : 2;
}

/**
 * Losses, then peers that are down, then low holds. A healthy lane is always near its hold limit, so exposure
 * alone would rank the dullest first. The rest go by name, and keep their places.
 * @param {Api.Peer[]} peers
 */
export function lanesByTrouble(peers) {
  const lanes = peers.flatMap((peer) =>
    peer.lanes.map((lane) => ({
      peer,
      lane,
      share: Number(lane.exposure) / Number(lane.bound) || 0,
      rank: trouble(peer, lane),
    })),
  );
  return lanes.toSorted(
    (one, other) => other.rank - one.rank || NAMES.compare(one.peer.name ?? "", other.peer.name ?? ""),
  );
}

function draw() {
  const wanted = filter.value.trim().toLowerCase();
  const lanes = lanesByTrouble(known).filter(({ peer, lane }) =>
    `${peer.name ?? peer.id} ${lane.method}`.toLowerCase().includes(wanted),
  );
  const rows = lanes
    .slice(0, MAX_ROWS)
    .map(({ peer, lane, share }) => [
      peerLabel(peer),
      [lane.method, !lane.limits && badge("closed", "plain")],
      exposureBar(lane),
      percent(share),
      money(lane.exposure),
      money(lane.bound),
      el(Number(lane.loss) > 0 ? "span.bad" : "span", money(lane.loss)),
      money(lane.counters.owed),
      money(lane.counters.earned),
      figure(lane.flying_out.count + lane.flying_in.count),
    ]);
  const heads = [
    "Peer",
    "Method",
    "~",
    ">",
    ">Exposure",
    ">Bound",
    ">Lost",
    ">Sent",
    ">Received",
    ">In flight",
  ];
  const more =
    lanes.length > MAX_ROWS && el("p.empty", `${lanes.length - MAX_ROWS} more: filter to see them.`);
  show(byId("lanes"), table(heads, rows, wanted ? "No lane matches." : "No lanes yet."), more);
}

export async function showPeers() {
  known = await call("/v1/peers");
  draw();
}

filter.addEventListener("input", draw);
