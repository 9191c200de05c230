// The rate between two currencies, the ladders that it comes from, and the node's own risk as a maker.

import { call } from "./client.js";
import { badge, bar, byId, card, el, elWith, offer, show, table } from "./dom.js";
import { assetOf, duration, figure, fromUnits, money, percent, sixDigits, toUnits } from "./format.js";
import { nameOf, readNames } from "./names.js";

const RUNGS_SHOWN = 5;
const MAX_MAKERS = 8;

const [base, counter] = ["base", "counter"].map((id) => /** @type {HTMLSelectElement} */ (byId(id)));
/** @type {Api.Snapshot[]} */
let known = [];

/** @param {string} text */
const price = (text) => elWith("span", { title: text }, sixDigits(Number(text)));

/** @param {Api.Snapshot} snapshot */
const age = ({ age_ms, left_ms }) =>
  el(
    "span.ticking",
    left_ms > 0 ? badge(`${duration(age_ms)} old`, "good") : badge(`expired, ${duration(age_ms)} old`, "bad"),
  );

/** A swap sells into one ladder's bids and buys from the other's asks. @param {Api.Snapshot} snapshot */
function rateRow(snapshot) {
  const [one, other] = [base, counter].map(({ value }) =>
    snapshot.ladders.find(({ method }) => method === value),
  );
  if (!one || !other || one === other) return [];
  const [bid, mid, ask] = [
    [one.bids[0]?.price, other.asks[0]?.price],
    [one.mid, other.mid],
    [one.asks[0]?.price, other.bids[0]?.price],
  ].map(([over, under]) => (over && under ? Number(over) / Number(under) : undefined));
  const cells = [bid, mid, ask].map((rate) => (rate ? sixDigits(rate) : el("span.note", "no price")));
  return [
    [
      nameOf(snapshot.maker),
      age(snapshot),
      ...cells,
      bid && mid && ask ? percent((ask - bid) / mid, 2) : "–",
    ],
  ];
}

function showRates() {
  const [unit, per] = [counter, base].map(({ value }) => assetOf(value));
  show(
    byId("rates"),
    table(
      ["Maker", "~Age", ">Bid", ">Mid", ">Ask", ">Spread"],
      known.flatMap(rateRow),
      base.value === counter.value ? "Choose two different currencies." : "No maker that is held has both.",
    ),
    el(
      "p.note",
      `In ${unit} for 1 ${per}. You get the bid when you sell ${per}, and pay the ask when you buy it. Larger amounts get less, and fees come on top.`,
    ),
  );
}

/** @param {Api.Ladder} ladder */
function book({ method, mid, bids, asks }) {
  /** Each bar shows the depth down to its rung. @param {Api.Rung[]} rungs */
  const depths = (rungs) => {
    let units = 0n;
    return rungs
      .slice(0, RUNGS_SHOWN)
      .map((rung) => ({ ...rung, depth: fromUnits((units += toUnits(rung.value))) }));
  };
  const sides = { good: depths(bids), bad: depths(asks) };
  const deepest = Math.max(
    ...Object.values(sides)
      .flat()
      .map(({ depth }) => Number(depth)),
  );
  /** @param {"good" | "bad"} tone */
  const rows = (tone) =>
    sides[tone].map((rung) => [
      el(`span.${tone}`, tone === "good" ? "Bid " : "Ask ", price(rung.price)),
      bar([Number(rung.depth) / deepest, tone]),
      money(rung.depth),
    ]);
  const spread =
    mid && bids[0] && asks[0] && (1e4 * (Number(asks[0].price) - Number(bids[0].price))) / Number(mid);
  const middle = mid
    ? [[el("b", "Mid ", price(mid)), "", el("span.note", !!spread && `${figure(spread, 1)} bp`)]]
    : [];
  return el(
    "div.book",
    el("h3", method),
    table(["Price", "~", ">Depth"], [...rows("bad").toReversed(), ...middle, ...rows("good")], "No price."),
  );
}

/** @param {Api.Snapshot} snapshot */
function snapshotCard(snapshot) {
  const { maker, unit, left_ms, ladders } = snapshot;
  const title = [
    el("span", "Ladders of ", nameOf(maker)),
    age(snapshot),
    el("span.note", `in ${unit}`, left_ms > 0 && el("span.ticking", `, ${duration(left_ms)} left`)),
  ];
  return card(title, el("div.books", ladders.map(book)));
}

/** @param {string} used @param {string} limit */
export function gauge(used, limit) {
  const share = Number(used) / Number(limit);
  return el("div.gauge", bar([share, share > 0.8 ? "bad" : "accent"]), percent(share));
}

/** @param {Api.Risk} risk */
function riskCard({ unit, loss, loss_budget, bound, paused, positions }) {
  /** @param {string} label @param {string} used @param {string} limit */
  const row = (label, used, limit) => [label, gauge(used, limit), money(used), money(limit)];
  const held = positions.map(({ asset, long, short, limit }) =>
    Number(short) > 0 ? row(`${asset} short`, short, limit) : row(`${asset} long`, long, limit),
  );
  const title = [
    "Risk",
    paused && badge("quotes pulled", "warn"),
    el("span.note", "wrong prices can cost at most ", money(bound), ` ${unit}`),
  ];
  return card(
    title,
    table(["", "~", ">Used", ">Limit"], [row(`Loss in ${unit}`, loss, loss_budget), ...held], ""),
  );
}

/** @param {Api.Status} status */
export async function showPrices({ feed_stalled: isStalled }) {
  /** @type {[Api.Prices, void]} */
  const [{ snapshots, risk }] = await Promise.all([call("/v1/prices?fetch=true"), readNames()]);
  snapshots.sort((one, other) => Number(other.left_ms > 0) - Number(one.left_ms > 0));
  known = snapshots;
  // The dearest first, so that the rate which comes up is above 1.
  const ladders = snapshots.flatMap((it) =>
    it.ladders.toSorted((one, other) => Number(other.mid) - Number(one.mid)),
  );
  const [methods, isFirst] = [ladders.map(({ method }) => method), counter.length === 0];
  [base, counter].forEach((select) => offer(select, methods));
  if (isFirst) counter.selectedIndex = counter.length - 1;
  byId("pair").hidden = snapshots.length === 0;
  showRates();

  const cards = snapshots.slice(0, MAX_MAKERS).map(snapshotCard);
  const why = isStalled
    ? "The feed has stalled, so this maker has no prices."
    : "No maker has given its prices yet.";
  const more = snapshots.length > MAX_MAKERS && el("p.empty", "`tallow prices` lists the other makers.");
  show(
    byId("ladders"),
    cards[0] ?? card("Prices", el("p.empty", why)),
    risk && riskCard(risk),
    cards.slice(1),
    more,
  );
}

byId("pair").addEventListener("input", () => byId("rates").hasChildNodes() && showRates());
