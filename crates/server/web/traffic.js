// Rates from the node's counters, for only those seconds in which the console heard from it.

import { byId } from "./dom.js";
import { sum } from "./format.js";
import { plot } from "./plot.js";

const KEPT_S = 180;
/** An average over longer than this would pass off an outage, or a hidden tab, as steady traffic. */
const MAX_INTERVAL_S = 3;

/** Counts since the node started, or none if it did not answer. @type {{ at: number, counts?: number[] }[]} */
let samples = [];

export const chart = plot(
  byId("traffic"),
  [
    { label: "Packets sent", colour: "accent", filled: true },
    { label: "Packets received", colour: "blue", filled: true },
    { label: "Refused here", colour: "violet" },
    { label: "Own rejected", colour: "bad" },
  ],
  { isClock: true },
);

/** @param {Api.Traffic | undefined} traffic */
export function noteTraffic(traffic) {
  const at = Date.now() / 1000;
  // A rate over the instant between two clicks would be noise.
  if (traffic && at - (samples.at(-1)?.at ?? 0) < 0.5) return;
  const counts = traffic && [
    traffic.packets_sent,
    traffic.packets_received,
    sum(Object.values(traffic.rejected)),
    sum(Object.values(traffic.own_rejected)),
  ];
  samples = [...samples.filter((sample) => at - sample.at < KEPT_S), { at, counts }];
}

/** A count that fell means a restart, which leaves a gap too. @param {number} which */
function rates(which) {
  return samples.slice(1).map(({ at, counts }, index) => {
    const { at: since, counts: before } = samples[index];
    if (!counts || !before || at - since > MAX_INTERVAL_S) return null;
    return counts.some((count, each) => count < before[each])
      ? null
      : (counts[which] - before[which]) / (at - since);
  });
}

export const sentPerSecond = () => rates(0).at(-1) ?? null;

export const showTraffic = () =>
  chart.setData([samples.slice(1).map(({ at }) => at), ...[0, 1, 2, 3].map(rates)]);
