// How near each lane is to its bound.

import { badge, bar, el } from "./dom.js";
import { percent } from "./format.js";

/** A healthy idle lane stands at its hold limit, which is usually two thirds of its bound. */
const NEAR = 0.8;
/** The share of its limit under which the node itself calls a hold low. */
const LOW = 0.25;
export const NAMES = new Intl.Collator("en", { numeric: true });

/** @param {Api.Lane} lane */
export const shareOf = (lane) => Number(lane.exposure) / Number(lane.bound) || 0;

/** @param {Api.Lane} lane */
export function exposureBar(lane) {
  const [loss, exposure, bound] = [lane.loss, lane.exposure, lane.bound].map(Number);
  const flying = Math.min(Number(lane.flying_out.value), exposure - loss);
  const parts = bar(
    [loss / bound, "bad", "Lost"],
    [flying / bound, "blue", "In flight"],
    [(exposure - loss - flying) / bound, "accent", "Prepaid"],
  );
  return el("div.gauge", parts, el(shareOf(lane) >= NEAR ? "b.bad" : "span", percent(shareOf(lane))));
}

/** The method, and why the lane may carry nothing. @param {Api.Lane} lane */
export function laneLabel({ method, limits, agreed, exposure, overdue }) {
  const name = [el("span", method), Number(overdue.value) > 0 && badge("overdue", "warn")];
  if (!limits) return [...name, badge("closed", "plain")];
  if (!agreed) return [...name, badge("not agreed", "warn")];
  return [...name, Number(exposure) < LOW * Number(limits.hold) && badge("low", "warn")];
}

/** Each counts only where those before it are equal. Whole percents keep rows in their places. @param {Api.Peer} peer @param {Api.Lane} lane */
const urgency = (peer, lane) =>
  [Math.round(100 * shareOf(lane)), Number(lane.loss) > 0, lane.overdue.count > 0, !peer.up].map(Number);

/** Nearest their bound first. @param {Api.Peer[]} peers */
export function lanesByUrgency(peers) {
  const lanes = peers.flatMap((peer) =>
    peer.lanes.map((lane) => ({ peer, lane, ranks: urgency(peer, lane) })),
  );
  return lanes.toSorted(
    (one, other) =>
      one.ranks.map((rank, index) => other.ranks[index] - rank).find(Boolean) ??
      NAMES.compare(one.peer.name ?? "", other.peer.name ?? ""),
  );
}
