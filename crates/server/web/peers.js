// Each lane's exposure against its bound.

import { badge, bar, byId, el, elWith, show, table } from "./dom.js";
import { figure, money, percent, shortId } from "./format.js";
import { call } from "./session.js";

/** The filter finds the rest. */
const MOST_ROWS = 100;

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

/** Losses first. Whole percents, so that rows do not change places at every refresh. @param {Api.Peer[]} peers */
export function lanesByExposure(peers) {
  const lanes = peers.flatMap((peer) =>
    peer.lanes.map((lane) => {
      const share = Number(lane.exposure) / Number(lane.bound) || 0;
      return { peer, lane, share, rank: (Number(lane.loss) > 0 ? 100 : 0) + Math.round(100 * share) };
    }),
  );
  return lanes.toSorted((one, other) => other.rank - one.rank);
}

function draw() {
  const wanted = filter.value.trim().toLowerCase();
  const lanes = lanesByExposure(known).filter(({ peer, lane }) =>
    `${peer.name ?? peer.id} ${lane.method}`.toLowerCase().includes(wanted),
  );
  const rows = lanes
    .slice(0, MOST_ROWS)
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
    lanes.length > MOST_ROWS && el("p.empty", `${lanes.length - MOST_ROWS} more: filter to see them.`);
  show(byId("lanes"), table(heads, rows, wanted ? "No lane matches." : "No lanes yet."), more);
}

export async function showPeers() {
  known = await call("/v1/peers");
  draw();
}

filter.addEventListener("input", draw);
