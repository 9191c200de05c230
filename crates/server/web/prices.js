// The ladders that the node holds, their age, and its own risk as a maker.

import { badge, bar, byId, card, el, elWith, show, table } from "./dom.js";
import { duration, figure, fromUnits, money, percent, shortId, toUnits } from "./format.js";
import { call } from "./client.js";

const RUNGS_SHOWN = 5;
const MAX_MAKERS = 8;

/** @param {string} text */
const price = (text) => elWith("span", { title: text }, Number(text).toPrecision(6));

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
      el(`span.${tone}`, price(rung.price)),
      bar([Number(rung.depth) / deepest, tone]),
      money(rung.depth),
    ]);
  const spread =
    mid && bids[0] && asks[0] && (1e4 * (Number(asks[0].price) - Number(bids[0].price))) / Number(mid);
  const middle = mid
    ? [[el("b", price(mid)), "", el("span.note", spread ? `${figure(spread, 1)} bp` : "mid")]]
    : [];
  return el(
    "div.book",
    el("h3", method),
    table(["Price", "~", ">Depth"], [...rows("bad").toReversed(), ...middle, ...rows("good")], "No price."),
  );
}

/** @param {Api.Snapshot} snapshot @param {string} ownId */
function snapshotCard({ maker, unit, age_ms, left_ms, ladders }, ownId) {
  const title = [
    maker === ownId ? "This node's ladders" : el("span", "Maker ", shortId(maker)),
    left_ms > 0 ? badge(`${duration(age_ms)} old`, "good") : badge(`expired, ${duration(age_ms)} old`, "bad"),
    el("span.note", `in ${unit}`, left_ms > 0 && `, ${duration(left_ms)} left`),
  ];
  return card(title, el("div.books", ladders.map(book)));
}

/** @param {Api.Risk} risk */
function riskCard({ unit, loss, loss_budget, bound, positions }) {
  /** @param {string} label @param {string} used @param {string} limit */
  const row = (label, used, limit) => {
    const share = Number(used) / Number(limit);
    return [label, bar([share, share > 0.8 ? "bad" : "accent"]), percent(share), money(used), money(limit)];
  };
  const held = positions.map(({ asset, long, short, limit }) =>
    Number(short) > 0 ? row(`${asset} short`, short, limit) : row(`${asset} long`, long, limit),
  );
  const title = ["Risk", el("span.note", "wrong prices can cost at most ", money(bound), ` ${unit}`)];
  return card(
    title,
    table(["", "~", ">", ">Used", ">Limit"], [row(`Loss in ${unit}`, loss, loss_budget), ...held], ""),
  );
}

/** @param {Api.Status} status */
export async function showPrices({ id }) {
  /** @type {Api.Prices} */
  const { snapshots, risk } = await call("/v1/prices");
  const cards = snapshots.slice(0, MAX_MAKERS).map((snapshot) => snapshotCard(snapshot, id));
  const none = card("Prices", el("p.empty", "No prices are held. A quote between two methods fetches some."));
  const more = snapshots.length > MAX_MAKERS && el("p.empty", "`tallow prices` lists the other makers.");
  show(byId("prices-page"), cards[0] ?? none, risk && riskCard(risk), cards.slice(1), more);
}
