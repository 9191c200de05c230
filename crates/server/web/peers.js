// Each peer's and each lane's exposure against its bound, and the operator's controls over them.

import { call, Refused } from "./client.js";
import { aimedSubjects, button, byId, el, onPress, show, table } from "./dom.js";
import { askToChange } from "./editing.js";
import { assetOf, figure, money, moneyIn, sum, toUnits, total } from "./format.js";
import { exposureBar, laneLabel, lanesByUrgency, NAMES, shareOf } from "./lanes.js";
import { peerLabel, readPeers } from "./names.js";
import { askToToggle } from "./stops.js";

/** @typedef {import("./dom.js").Child} Child */
/** @typedef {{ peer: Api.Peer, lane: Api.Lane }} Row */
/** @typedef {{ peer: Api.Peer, lane?: Api.Lane }} Total The lane is its most urgent, if it has any. */
/** @template [R=Total] @typedef {[head: string, cell: (row: R) => Child | Child[], key?: (row: R) => string | number]} Column */

/** The filter finds the rest. */
const MAX_ROWS = 100;
const MAX_TOTALS = 12;

const filter = /** @type {HTMLInputElement} */ (byId("filter"));
/** @type {{ peers: Api.Peer[], status: Api.Status, prices: Api.Snapshot | undefined, isPriced?: boolean, isMixed?: boolean }} */
let known;

/** @typedef {(lane: Api.Lane) => string} Reading */

/** @param {Api.Lane} lane */
const midOf = (lane) =>
  known.prices?.ladders.find(({ method, mid }) => mid && assetOf(method) === assetOf(lane.method))?.mid;

/** In the unit of the latest prices. It is NaN unless they cover every lane. @param {Api.Lane[]} lanes @param {Reading} read */
const worthOf = (lanes, read) => sum(lanes.map((lane) => Number(read(lane)) * Number(midOf(lane))));

/**
 * Amounts in different currencies sort by their worth. Without prices, they sort within each currency, except an
 * exposure, which has its share of the bound.
 * @param {Api.Lane[]} lanes @param {Reading} read
 */
function rankOf(lanes, read) {
  if (known.isPriced) return worthOf(lanes, read);
  if (read === exposureOf && known.isMixed) return Math.max(0, ...lanes.map(shareOf));
  const assets = [...new Set(lanes.map(({ method }) => assetOf(method)))].toSorted();
  return `${assets} ${toUnits(total(lanes.map((lane) => toUnits(read(lane)))))}`;
}

/** @type {Reading} */
const exposureOf = (lane) => lane.exposure;

/** @type {Reading} */
const overdueOf = (lane) => lane.overdue.value;

/** Exact in each currency, since no price is exact. @param {Api.Peer} peer @param {Reading} read */
function totalOf(peer, read) {
  const byAsset = [...Map.groupBy(peer.lanes, ({ method }) => assetOf(method))];
  const sums = byAsset.map(([asset, lanes]) =>
    el("div", moneyIn(total(lanes.map((lane) => toUnits(read(lane)))), asset)),
  );
  const value = byAsset.length > 1 && worthOf(peer.lanes, read);
  return [...sums, !!value && el("div.note", `about ${figure(value)} ${known.prices?.unit} in all`)];
}

/** @type {Column} */
const PEER = ["Peer", ({ peer }) => peerLabel(peer, known.status), ({ peer }) => peer.name ?? peer.id];

/** @param {string} head @param {Reading} read @returns {Column} */
const totalColumn = (head, read) => [
  `>${head}`,
  ({ peer }) => totalOf(peer, read),
  ({ peer }) => rankOf(peer.lanes, read),
];

/** @param {string} head @param {Reading} read @param {import("./dom.js").Tone} [tone] Of any amount but zero. @returns {Column<Row>} */
const laneColumn = (head, read, tone) => [
  `>${head}`,
  ({ lane }) => el(tone && Number(read(lane)) > 0 ? `span.${tone}` : "span", money(read(lane))),
  ({ lane }) => rankOf([lane], read),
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
 * @param {(row: R) => string} subjectOf The value of its button.
 */
function sortedTable(id, columns, limit, subjectOf) {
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
    const aimed = aimedSubjects(byId(id));
    const listed = sorted.filter(({ row }, place) => place < limit || aimed.has(subjectOf(row)));
    const cells = listed.map(({ row }) => columns.map(([, cell]) => cell(row)));
    const more =
      rows.length > cells.length &&
      el("p.empty", `${rows.length - cells.length} more: sort or filter to see them.`);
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
    totalColumn("Exposure", exposureOf),
    totalColumn("Bound", (lane) => lane.bound),
    totalColumn("Overdue", overdueOf),
    totalColumn("Lost", (lane) => lane.loss),
    [">", freezeButton],
  ],
  MAX_TOTALS,
  ({ peer }) => peer.name ?? "",
);

const showLanes = sortedTable(
  "lanes",
  /** @type {Column<Row>[]} */ ([
    PEER,
    ["Method", ({ lane }) => laneLabel(lane), ({ lane }) => lane.method],
    ["~Of its bound", ({ lane }) => exposureBar(lane), ({ lane }) => shareOf(lane)],
    laneColumn("Exposure", exposureOf),
    laneColumn("Bound", (lane) => lane.bound),
    laneColumn("Overdue", overdueOf, "warn"),
    laneColumn("Lost", (lane) => lane.loss, "bad"),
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
  ({ peer, lane }) => `${peer.name} ${lane.method}`,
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
  const lanes = peers.flatMap((peer) => peer.lanes);
  known.isPriced = lanes.every(midOf);
  known.isMixed = new Set(lanes.map(({ method }) => assetOf(method))).size > 1;
  draw();
}

/** @param {string} name */
function freeze(name) {
  /** @param {Api.Peer[]} peers */
  const frozenAt = (peers) => peers.find((peer) => peer.name === name)?.frozen_at;
  askToToggle({
    subject: `peer ${name}`,
    path: `/v1/peers/${name}/freeze`,
    field: "frozen",
    orderedAt: frozenAt(known.peers),
    read: async () => frozenAt(await readPeers()),
    order: ["Freeze", "No new packet or top-up goes to or from this peer. What is in flight still ends."],
    lift: ["Unfreeze", "New packets and top-ups with this peer go on."],
  });
}

/** @param {string} nameAndMethod */
function changeLimits(nameAndMethod) {
  const [name, method] = nameAndMethod.split(" ");
  /** @param {Api.Peer[]} peers */
  const limitsIn = (peers) =>
    peers.find((peer) => peer.name === name)?.lanes.find((lane) => lane.method === method)?.limits;
  const seen = limitsIn(known.peers);
  if (!seen) return;
  /** @param {typeof seen} limits */
  const fieldsOf = (limits) => [
    { name: "hold", label: "Hold limit: the most that is prepaid", value: limits.hold },
    { name: "cap", label: "Cap: the most in flight to the peer", value: limits.cap },
    {
      name: "cap_in",
      label: "The most in flight from the peer, if not the cap",
      value: limits.cap_in ?? "",
      isOptional: true,
    },
    { name: "largest_packet", label: "Largest packet", value: limits.largest_packet },
  ];
  const text = `In ${assetOf(method)}. The most that the peer can cost is the hold limit plus the most in flight from it.`;
  async function read() {
    const latest = limitsIn(await readPeers());
    if (!latest) throw new Refused(404, "the lane has been closed");
    return latest;
  }
  askToChange({
    seen,
    read,
    questionOf: (it) => ({
      title: `Limits of ${name} in ${method}`,
      text,
      verb: "Save",
      fields: fieldsOf(it),
    }),
    write(was, edits, query) {
      const entry = { ...was, ...edits };
      return call(
        `/v1/peers/${name}/lanes/${method}?${query}`,
        { ...entry, cap_in: entry.cap_in || undefined },
        "PUT",
      );
    },
  });
}

filter.addEventListener("input", () => byId("lanes").hasChildNodes() && draw());
onPress(byId("peers-page"), { freeze, limits: changeLimits });
