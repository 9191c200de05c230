// Each peer's and each lane's exposure against its bound, and the operator's controls over them.

import { call, Refused } from "./client.js";
import { ask } from "./dialog.js";
import { button, byId, el, onPress, show, table } from "./dom.js";
import { assetOf, figure, money, moneyIn, toUnits, total } from "./format.js";
import { exposureBar, laneLabel, lanesByUrgency, NAMES, shareOf } from "./lanes.js";
import { peerLabel, readPeers } from "./names.js";

/** @typedef {import("./dom.js").Child} Child */
/** @typedef {{ peer: Api.Peer, lane: Api.Lane }} Row */
/** @typedef {{ peer: Api.Peer, lane?: Api.Lane }} Total The lane is its most urgent, if it has any. */
/** @template [R=Total] @typedef {[head: string, cell: (row: R) => Child | Child[], key?: (row: R) => string | number]} Column */
/** @typedef {"exposure" | "bound" | "loss"} Figure */

/** The filter finds the rest. */
const MAX_ROWS = 100;
const MAX_TOTALS = 12;

const filter = /** @type {HTMLInputElement} */ (byId("filter"));
/** @type {{ peers: Api.Peer[], status: Api.Status, prices: Api.Snapshot | undefined }} */
let known;

/** In the unit of the latest prices, if they cover every lane. @param {Api.Peer} peer @param {Figure} what */
function valueOf({ lanes }, what) {
  /** @param {string} asset */
  const mid = (asset) =>
    known.prices?.ladders.find(({ method, mid }) => mid && assetOf(method) === asset)?.mid;
  const value = lanes.reduce((all, lane) => all + Number(lane[what]) * Number(mid(assetOf(lane.method))), 0);
  return Number.isFinite(value) ? value : undefined;
}

/** Exact in each currency, since no price is exact. @param {Api.Peer} peer @param {Figure} what */
function totalOf(peer, what) {
  const byAsset = [...Map.groupBy(peer.lanes, ({ method }) => assetOf(method))];
  const sums = byAsset.map(([asset, lanes]) =>
    el("div", moneyIn(total(lanes.map((lane) => toUnits(lane[what]))), asset)),
  );
  const value = byAsset.length > 1 && valueOf(peer, what);
  return [...sums, !!value && el("div.note", `about ${figure(value)} ${known.prices?.unit} in all`)];
}

/** @type {Column} */
const PEER = ["Peer", ({ peer }) => peerLabel(peer, known.status), ({ peer }) => peer.name ?? peer.id];

/** @param {string} head @param {Figure} what @returns {Column} */
const totalColumn = (head, what) => [
  `>${head}`,
  ({ peer }) => totalOf(peer, what),
  ({ peer }) => valueOf(peer, what) ?? Number(total(peer.lanes.map((lane) => toUnits(lane[what])))),
];

/** @param {string} head @param {(lane: Api.Lane) => string} read @returns {Column<Row>} */
const laneColumn = (head, read) => [
  `>${head}`,
  ({ lane }) => money(read(lane)),
  ({ lane }) => Number(read(lane)),
];

/** @param {Row} row */
const inFlight = ({ lane }) => lane.flying_out.count + lane.flying_in.count;

/** @param {Total} row */
function freezeButton({ peer: { name, frozen } }) {
  const verb = frozen ? "Unfreeze" : "Freeze";
  return name && button(verb, "freeze", name, `${verb} ${name}`);
}

/**
 * A table that its headings sort. Until one is pressed, the rows stay as they are given.
 * @template R @param {string} id @param {Column<R>[]} columns @param {number} limit
 */
function sortedTable(id, columns, limit) {
  let order = { by: "", isDescending: false };
  /** @param {string} label */
  const keyOf = (label) => columns.find(([head]) => head.replace(/^[>~]/, "") === label)?.[2];
  onPress(byId(id), {
    sort(by) {
      order = { by, isDescending: by === order.by ? !order.isDescending : !["Peer", "Method"].includes(by) };
      draw();
    },
  });
  /** @param {R[]} rows @param {string} whenEmpty */
  return (rows, whenEmpty) => {
    const [key, sign] = [keyOf(order.by) ?? (() => 0), order.isDescending ? -1 : 1];
    const sorted = rows
      .map((row) => ({ row, value: key(row) }))
      .sort(
        ({ value: one }, { value: other }) =>
          sign * (typeof one === "string" ? NAMES.compare(one, String(other)) : one - Number(other)),
      );
    const cells = sorted.slice(0, limit).map(({ row }) => columns.map(([, cell]) => cell(row)));
    const more =
      rows.length > limit && el("p.empty", `${rows.length - limit} more: sort or filter to see them.`);
    show(
      byId(id),
      table(
        columns.map(([head]) => head),
        cells,
        whenEmpty,
        order,
      ),
      more,
    );
  };
}

const showTotals = sortedTable(
  "totals",
  [
    PEER,
    [
      "~Most urgent lane",
      ({ lane }) => (lane ? exposureBar(lane) : el("span.note", "no lane")),
      ({ lane }) => (lane ? shareOf(lane) : 0),
    ],
    [">Lanes", ({ peer }) => peer.lanes.length, ({ peer }) => peer.lanes.length],
    totalColumn("Exposure", "exposure"),
    totalColumn("Bound", "bound"),
    totalColumn("Lost", "loss"),
    [">", freezeButton],
  ],
  MAX_TOTALS,
);

const showLanes = sortedTable(
  "lanes",
  /** @type {Column<Row>[]} */ ([
    PEER,
    ["Method", ({ lane }) => laneLabel(lane), ({ lane }) => lane.method],
    ["~Of its bound", ({ lane }) => exposureBar(lane), ({ lane }) => shareOf(lane)],
    laneColumn("Exposure", (lane) => lane.exposure),
    laneColumn("Bound", (lane) => lane.bound),
    [
      ">Lost",
      ({ lane }) => el(Number(lane.loss) > 0 ? "span.bad" : "span", money(lane.loss)),
      ({ lane }) => Number(lane.loss),
    ],
    laneColumn("Sent", (lane) => lane.counters.owed),
    laneColumn("Received", (lane) => lane.counters.earned),
    [">In flight", (row) => figure(inFlight(row)), inFlight],
    [
      ">",
      ({ peer: { name }, lane: { method, limits } }) =>
        name && limits && button("Limits", "limits", `${name} ${method}`, `Limits of ${name} in ${method}`),
    ],
  ]),
  MAX_ROWS,
);

function draw() {
  const wanted = filter.value.trim().toLowerCase();
  const lanes = lanesByUrgency(known.peers).filter(({ peer, lane }) =>
    `${peer.name ?? peer.id} ${lane.method}`.toLowerCase().includes(wanted),
  );
  const whenEmpty = wanted ? "No lane matches." : "No lanes yet.";
  const bare = known.peers.filter(
    ({ name, lanes: own }) => own.length === 0 && name?.toLowerCase().includes(wanted),
  );
  showTotals(
    [
      ...[...Map.groupBy(lanes, ({ peer }) => peer).values()].map(([first]) => first),
      ...bare.map((peer) => ({ peer })),
    ],
    whenEmpty,
  );
  showLanes(lanes, whenEmpty);
}

/** @param {Api.Status} status */
export async function showPeers(status) {
  /** @type {[Api.Peer[], Api.Prices]} */
  const [peers, { snapshots }] = await Promise.all([readPeers(), call("/v1/prices?fetch=true")]);
  known = { peers, status, prices: snapshots.find(({ left_ms }) => left_ms > 0) };
  draw();
}

/** @param {string} name */
function freeze(name) {
  const peer = known.peers.find((peer) => peer.name === name);
  if (!peer) return;
  const [verb, text] = peer.frozen
    ? ["Unfreeze", "New packets and top-ups with this peer go on."]
    : ["Freeze", "No new packet or top-up goes to or from this peer. What is in flight still ends."];
  ask({ title: `${verb} peer ${name}`, text, verb }, () =>
    call(`/v1/peers/${name}/freeze`, { frozen: !peer.frozen }, "PUT"),
  );
}

/** @param {string} nameAndMethod */
function changeLimits(nameAndMethod) {
  const [name, method] = nameAndMethod.split(" ");
  /** @param {Api.Peer[]} peers */
  const limitsIn = (peers) =>
    peers.find((peer) => peer.name === name)?.lanes.find((lane) => lane.method === method)?.limits;
  const limits = limitsIn(known.peers);
  if (!limits) return;
  const fields = [
    { name: "hold", label: "Hold limit: the most that is prepaid", value: limits.hold },
    { name: "cap", label: "Cap: the most in flight to the peer", value: limits.cap },
    { name: "largest_packet", label: "Largest packet", value: limits.largest_packet },
  ];
  const text = `In ${assetOf(method)}. The most that the peer can cost is the hold limit plus the cap.`;
  ask({ title: `Limits of ${name} in ${method}`, text, verb: "Save", fields }, async (edits) => {
    // The request sets every limit, and must not undo what someone else has changed meanwhile.
    const latest = limitsIn(await readPeers());
    if (!latest) throw new Refused(404, "the lane has been closed");
    await call(`/v1/peers/${name}/lanes/${method}`, { ...latest, ...edits }, "PUT");
  });
}

filter.addEventListener("input", () => byId("lanes").hasChildNodes() && draw());
onPress(byId("peers-page"), { freeze, limits: changeLimits });
