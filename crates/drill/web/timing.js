// Draws where a timed run's time went. It is joined with the report, so each `import` takes one line.

import { bar, card, el, table } from "./dom.js";
import { figure, sum } from "./format.js";
import { plot } from "./plot.js";

const PHASE_COLOURS = ["bad", "warn", "violet", "blue", "teal", "pink", "good"];

/** @param {HTMLElement} parent @param {Lab.Timing} timing @param {Lab.TimingText} text */
export function drawTiming(parent, { phases, timeline }, { labels, tables }) {
  const typical = sum(phases.map((phase) => phase.typical_ms));
  const slowest = sum(phases.map((phase) => phase.slowest_ms));
  const rows = phases.flatMap(({ typical_ms, slowest_ms }, index) =>
    typical_ms + slowest_ms > 0
      ? [
          [
            labels[index],
            bar([typical_ms / typical, "blue"]),
            figure(typical_ms, 1),
            bar([slowest_ms / slowest, "bad"]),
            figure(slowest_ms, 1),
          ],
        ]
      : [],
  );
  const heads = ["Phase", "~The typical payment", ">ms", "~The slowest 1%", ">ms"];
  const place = el("div");
  parent.append(
    card("Where the time goes", table(heads, rows, "")),
    card("The longest phases: mean ms, by when the payments were due", place),
  );

  /** @param {number} index */
  const means = (index) => timeline.map(({ mean_ms }) => mean_ms[index]);
  const longest = [...labels.keys()]
    .toSorted((one, other) => sum(means(other)) - sum(means(one)))
    .slice(0, PHASE_COLOURS.length);
  const lines = longest.map((index, rank) => ({ label: labels[index], colour: PHASE_COLOURS[rank] }));
  plot(place, lines, { height: 240 }).setData([timeline.map(({ s }) => s), ...longest.map(means)]);

  for (const { heads: all, rows: figures } of tables) {
    parent.append(card(all[0], table(["~", ...all.slice(1).map((head) => `>${head}`)], figures, "")));
  }
}
