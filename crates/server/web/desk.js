// A maker's profit, its positions, and its latest trades and hedges.

import { periodOf } from "./books.js";
import { call, refreshNow, searchHistory } from "./client.js";
import { badge, button, byId, card, el, onPress, show, table, tile } from "./dom.js";
import {
  figure,
  fromUnits,
  money,
  moneyIn,
  periodInWords,
  signed,
  sixDigits,
  toUnits,
  when,
} from "./format.js";
import { askOnce } from "./once.js";
import { gauge } from "./prices.js";

const ROWS = 15;
/** The browser's clock may be this far ahead of the node's. */
const CLOCKS_APART_MS = 86_400_000;

const chosen = /** @type {HTMLSelectElement} */ (byId("profit-period"));
/** @type {Api.Risk | null} */
let risk = null;

/** Without the billionths that rounding leaves. @param {Api.Amount} amount */
const rough = (amount) => signed(Math.abs(Number(amount)) < 1e-6 ? "0.00" : amount);

/** @param {Api.Profit} profit */
const tiles = ({ unit, profit, spread, revaluation, hedging, other_income: other }) => [
  tile(`Profit in ${unit}`, rough(profit), "the sum of the others", Number(profit) < 0 ? "bad" : "plain"),
  tile("Spread", rough(spread), "paid out under the mid price"),
  tile("Revaluation", rough(revaluation), "as prices moved"),
  tile("Hedging", rough(hedging), "against the mid price"),
  tile("Other income", rough(other), "fees, less losses"),
];

/** @param {Api.Position} position */
function positionRow({ asset, long, short, limit, undelivered, opposed }) {
  const isShort = Number(short) > 0;
  return [
    asset,
    gauge(isShort ? short : long, limit),
    signed(isShort ? `-${short}` : long),
    money(limit),
    [signed(undelivered), Number(opposed) > 0 && el("span.note", " and ", money(opposed), " each way")],
    asset !== risk?.unit && [
      button("Bought", "buy", asset, `Record a purchase of ${asset}`),
      button("Sold", "sell", asset, `Record a sale of ${asset}`),
    ],
  ];
}

/** @param {Api.Trade} trade */
function tradeRow({ at, swaps, from, to, bought, sold, spread }) {
  const paid = fromUnits(toUnits(sold) - toUnits(spread));
  return [
    el("span.note", when(at)),
    figure(swaps),
    moneyIn(bought, from),
    moneyIn(paid, to),
    sixDigits(Number(paid) / Number(bought)),
    moneyIn(spread, to),
  ];
}

/** @param {{ hedge: Api.Hedge }} entry */
const hedgeRow = ({ hedge: { at, key, side, amount, asset, price, against, settled, gain, unit } }) => [
  el("span.note", when(at)),
  [el("bdi", key), settled && badge("settled", "plain")],
  [side === "buy" ? "Bought " : "Sold ", moneyIn(amount, asset)],
  `${price} ${against}`,
  [signed(gain), ` ${unit}`],
];

export async function showDesk() {
  ({ risk } = await call("/v1/prices"));
  if (!risk) {
    show(byId("profit"), el("p.empty", "This node is not a maker."));
    return show(byId("dealing"));
  }
  const [{ positions }, name, period] = [risk, chosen.value, periodOf(chosen.value)];
  /** @type {[Api.Profit, { trades: Api.Trade[] }, { entries: { hedge: Api.Hedge }[] }]} */
  const [profit, { trades }, { entries }] = await Promise.all([
    call(`/v1/maker/profit?${new URLSearchParams(period)}`),
    call(`/v1/maker/trades?latest=${ROWS}`),
    call(`/v1/maker/hedges?limit=${ROWS}`),
  ]);
  if (name === chosen.value)
    show(
      byId("profit"),
      el("p.note", periodInWords(period)),
      el("div.tiles", tiles(profit)),
      profit.unpriced.length > 0 &&
        el("p.warn", `Income in ${profit.unpriced.join(", ")} is left out: it had no price.`),
    );
  show(
    byId("dealing"),
    card(
      ["Positions", el("span.note", "record here what you trade outside")],
      table(["Asset", "~", ">Position", ">Limit", ">Undelivered", ">"], positions.map(positionRow), ""),
    ),
    card(
      ["Latest trades", el("span.note", "summed by second and pair")],
      table(
        ["~Time", ">Swaps", ">Bought", ">Paid", ">Rate", ">Spread"],
        trades.toReversed().map(tradeRow),
        "None yet.",
      ),
    ),
    card(
      "Latest hedges",
      table(["Time", "~Key", ">Amount", ">Price", ">Gain"], entries.map(hedgeRow), "None yet."),
    ),
  );
}

/** @param {"buy" | "sell"} side @param {string} asset */
function record(side, asset) {
  const fields = [
    { name: "amount", label: `Amount, in ${asset}`, value: "" },
    { name: "price", label: `Price of 1 ${asset}, in ${risk?.unit}`, value: "", isRate: true },
    {
      name: "key",
      label: "Its reference, so that it counts once",
      value: "",
      isOptional: true,
      isText: true,
    },
    {
      name: "settled",
      label: "Its money has already moved at the hubs",
      value: "",
      isOptional: true,
      isCheck: true,
    },
    {
      name: "force",
      label: "Force it, even if the node doubts its price or size",
      value: "",
      isOptional: true,
      isCheck: true,
    },
  ];
  const title = `Record a ${side === "buy" ? "purchase" : "sale"} of ${asset}`;
  const text = "The positions move once: now, unless its money has already moved them.";
  askOnce(
    { title, text, verb: "Record", fields },
    ({ settled, force, ...typed }) =>
      call("/v1/maker/hedges", { side, asset, ...typed, settled: !!settled, force: !!force }),
    isRecorded,
  );
}

/** @param {import("./once.js").Sent} sent */
async function isRecorded({ key, sentAt }) {
  const found = await searchHistory("/v1/maker/hedges", {
    reference: key,
    since: String(sentAt - CLOCKS_APART_MS),
  });
  return found.some(({ hedge }) => hedge?.key === key);
}

onPress(byId("dealing"), { buy: (asset) => record("buy", asset), sell: (asset) => record("sell", asset) });

chosen.addEventListener("input", () => {
  show(byId("profit"));
  refreshNow();
});
