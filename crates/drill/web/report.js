// Draws the report that the page carries. It is joined with its imports, so each `import` takes one line.

import { badge, bar, byId, card, el, show, table, tile } from "./dom.js";
import { figure, percent, REJECTS, sum } from "./format.js";
import { plot } from "./plot.js";
import { drawTiming } from "./timing.js";

const CODE_COLOURS = ["bad", "warn", "violet", "blue", "teal", "pink"];

/** @type {{ title: string, report: Lab.Report, timing: Lab.TimingText | null }} */
const { title, report, timing } = JSON.parse(byId("data").textContent);
const { audit, timeline, latency_ms: latency, payments } = report;
const codes = Object.entries(report.rejected).toSorted(([, one], [, other]) => other - one);

/** @param {string} heading @param {(import("./plot.js").Line & { read: (second: Lab.Second) => number | null })[]} lines */
function overTime(heading, lines) {
  const place = el("div");
  byId("report").append(card(heading, place));
  plot(place, lines, { height: 170 }).setData([
    timeline.map(({ s }) => s),
    ...lines.map(({ read }) => timeline.map(read)),
  ]);
}

/** @param {string} heading @param {string[]} texts */
const complaints = (heading, texts) =>
  texts.length > 0 &&
  card(
    heading,
    texts.map((text) => el("p.bad", text)),
  );

/** Every number, under the name that `[expect]` gives it. @param {object} group @returns {[string, number | null][]} */
function numbers(group, prefix = "") {
  return Object.entries(group).flatMap(([key, value]) => {
    if (Array.isArray(value)) return [];
    return value !== null && typeof value === "object"
      ? numbers(value, `${prefix}${key}.`)
      : [[prefix + key, value]];
  });
}

/** @param {string} heading @param {[string, number | null][]} entries */
function numberCard(heading, entries) {
  const rows = entries.map(([name, value]) => [
    el("code", name),
    value === null ? el("span.note", "not measured") : figure(value, Number.isInteger(value) ? 0 : 3),
  ]);
  return card(heading, table(["~Field", ">Value"], rows, ""));
}

function rejectCard() {
  const rows = codes.map(([code, count]) => [
    [el("code", code), " ", REJECTS[code]],
    bar([count / codes[0][1], "bad"]),
    figure(count),
  ]);
  return card("Rejected packets", table(["Code", "~", ">Packets"], rows, "None."));
}

function hostileCard() {
  const rows = report.hostile.map(({ node, tried, gained_usd, bound_usd }) => [
    `node${node}`,
    el("span.memo", Object.keys(tried).join(", ")),
    figure(sum(Object.values(tried))),
    figure(gained_usd, 2),
    figure(bound_usd, 2),
  ]);
  return (
    rows.length > 0 &&
    card("Hostile peers", table(["Node", "~Acts", ">Tries", ">Gained, USD", ">Bound, USD"], rows, ""))
  );
}

document.title = `${title}: Tallow report`;
show(
  byId("heading"),
  el("h1", title),
  audit.violations.length > 0 ? badge("audit failed", "bad") : badge("audit clean", "good"),
  report.missed.length > 0 && badge(`${report.missed.length} missed`, "warn"),
);
show(
  byId("report"),
  el(
    "div.tiles",
    tile("Fulfilled", `${figure(report.fulfilled_per_s)}/s`, `over ${figure(report.mean_hops, 2)} hops`),
    tile(
      "Of packets offered",
      percent(report.fulfilled_share, 3),
      `${figure(report.fulfilled)} of ${figure(report.offered)}`,
    ),
    tile(
      "Payments complete",
      percent(payments.complete_share, 3),
      `${figure(payments.complete)} of ${figure(payments.offered)}`,
    ),
    tile("Latency, p99", `${figure(latency.p99, 1)} ms`, `median ${figure(latency.p50, 1)} ms`),
    tile("Worst loss", percent(audit.worst_loss_over_bound, 1), "of its bound"),
  ),
  complaints("Violations", audit.violations),
  complaints("Expectations missed", report.missed),
);
overTime("Packets, by the second in which they were due", [
  { label: "Offered", colour: "note", read: (second) => second.offered },
  { label: "Fulfilled", colour: "accent", filled: true, read: (second) => second.fulfilled },
]);
overTime("Latency", [{ label: "p99, ms", colour: "blue", filled: true, read: (second) => second.p99_ms }]);
if (codes.length > 0) {
  const commonest = codes.slice(0, CODE_COLOURS.length);
  overTime(
    "Rejects",
    commonest.map(([code], index) => ({
      label: code,
      colour: CODE_COLOURS[index],
      read: (second) => second.rejected[code] ?? 0,
    })),
  );
}
if (report.timing && timing) drawTiming(byId("report"), report.timing, timing);
const lower = [
  numberCard("Figures", numbers({ ...report, audit: [], rejected: [], timing: [] })),
  numberCard("Audit", numbers(audit, "audit.")),
];
byId("report").append(rejectCard(), hostileCard() || "", el("div.columns.even", lower));
