// How long the node's money lasts, what to move, and the demand that it has turned away.

import { call } from "./client.js";
import { badge, button, byId, card, el, onPress, show, table } from "./dom.js";
import { askToChange } from "./editing.js";
import { exact, figure, money, moneyIn, signed, when } from "./format.js";

const ROWS = 10;

/** @type {Api.Funds[]} */
let known = [];

/** @param {number} seconds */
function runway(seconds) {
  /** @type {[number, string][]} */
  const units = [
    [86_400, "days"],
    [3600, "h"],
    [60, "min"],
  ];
  const [size, unit] = units.find(([it]) => seconds >= 2 * it) ?? [1, "s"];
  return `${figure(Math.floor(seconds / size))} ${unit}`;
}

/** @param {Api.Outlook} outlook */
const outlookCells = ({ per_day: perDay, runway_s: seconds, due }) => [
  signed(perDay),
  seconds === null ? el("span.note", "–") : runway(seconds),
  due ? badge(`${due.action} ${exact(due.amount)}`, "warn") : el("span.note", "nothing"),
];

/** @param {Api.Funds} it */
const fundsRow = (it) => [
  it.method,
  money(it.funds),
  it.band
    ? el("span", money(it.band.min), it.band.max ? [" to ", money(it.band.max)] : " or more")
    : el("span.note", "none"),
  ...outlookCells(it),
  button("Band", "band", it.method, `Band of ${it.method}`),
];

/** @param {Api.PositionOutlook} it */
const positionRow = (it) => [
  `Position in ${it.asset}`,
  signed(it.position),
  el("span", "±", money(it.limit)),
  ...outlookCells(it),
  "",
];

/** @param {Api.TurnedAway} it */
const demandRow = ({ amount, method, count, last_at: at, remedy }) => [
  el("span.memo", remedy),
  moneyIn(amount, method),
  figure(count),
  el("span.note", when(at)),
];

export async function showTreasury() {
  /** @type {Api.Treasury} */
  const { methods, positions, turned_away: demand } = await call("/v1/treasury");
  known = methods;
  const heads = ["~", ">Amount", ">Band or limit", ">A day", ">Runway", "To do", ">"];
  show(
    byId("treasury"),
    methods.length > 0 &&
      card(
        ["Treasury", el("span.note", "at the pace of the last day")],
        table(heads, [...methods.map(fundsRow), ...positions.map(positionRow)], ""),
      ),
    demand.length > 0 &&
      card(
        ["Turned away", el("span.note", "since the node started, the most frequent first")],
        table(["~It needed", ">Amount", ">Times", ">Last"], demand.slice(0, ROWS).map(demandRow), ""),
      ),
  );
}

/** @param {string} method */
function changeBand(method) {
  /** @param {Api.Funds[]} all */
  const bandIn = (all) => all.find((it) => it.method === method)?.band;
  /** @param {Api.Funds["band"] | undefined} band */
  function asTyped(band) {
    const { min = "", max = "", notice_s } = band ?? {};
    // The node gives zero for a least that was left out.
    return { min: max && Number(min) === 0 ? "" : min, max, notice_s };
  }
  const text =
    "You are warned when the funds leave it, with the amount that brings them back to its middle. Leave both empty for no band.";
  askToChange({
    seen: bandIn(known),
    read: async () => bandIn((await call("/v1/treasury")).methods),
    questionOf(band) {
      const { min, max } = asTyped(band);
      const fields = [
        { name: "min", label: "Least", value: min, isOptional: true },
        { name: "max", label: "Most", value: max, isOptional: true },
      ];
      return { title: `Band of ${method}`, text, verb: "Save", fields };
    },
    write(was, edits, query) {
      const { notice_s, ...band } = { ...asTyped(was), ...edits };
      const edges = Object.entries(band).filter(([, amount]) => amount);
      const path = `/v1/bands/${method}?${query}`;
      return edges.length > 0
        ? call(path, { notice_s, ...Object.fromEntries(edges) }, "PUT")
        : call(path, {}, "DELETE");
    },
  });
}

onPress(byId("treasury"), { band: changeBand });
