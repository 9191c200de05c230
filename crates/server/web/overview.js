// The first page: traffic, rejects, lanes in trouble and the latest notices.

import { badge, bar, byId, card, el, show, table, tile } from "./dom.js";
import { duration, figure, money, percent, REJECTS, shortId, sum, when } from "./format.js";
import { exposureBar, lanesByTrouble, peerLabel } from "./peers.js";
import { plot } from "./plot.js";
import { call } from "./client.js";

const KEPT_SAMPLES = 180;
const ROWS = 7;

/** @type {Record<string, [string, import("./dom.js").Tone]>} */
const NOTICES = {
  peer_up: ["Peer up", "good"],
  peer_down: ["Peer down", "bad"],
  hub_up: ["Hub up", "good"],
  hub_down: ["Hub down", "bad"],
  hub_went_back: ["Hub went back", "bad"],
  hold_low: ["Hold low", "warn"],
  account_short: ["Account short", "warn"],
  unbacked: ["Unbacked balances", "bad"],
  stale_price: ["Stale price", "warn"],
  asset_halted: ["Asset halted", "warn"],
  loss_limit: ["Loss limit", "bad"],
  drift: ["Drift", "bad"],
};

/** Counts since the node started: sent, received and rejected. @type {{ at: number, counts: number[] }[]} */
const samples = [];

const chart = plot(
  byId("traffic"),
  [
    { label: "Packets sent", colour: "accent", filled: true },
    { label: "Packets received", colour: "blue", filled: true },
    { label: "Bundles rejected", colour: "bad" },
  ],
  { isClock: true },
);

/** @param {Api.Status} status */
export function noteTraffic({ traffic }) {
  const at = Date.now() / 1000;
  // A rate over the instant between two clicks would be noise.
  if (at - (samples.at(-1)?.at ?? 0) < 0.5) return;
  samples.push({
    at,
    counts: [traffic.packets_sent, traffic.packets_received, sum(Object.values(traffic.rejected))],
  });
  samples.splice(0, samples.length - KEPT_SAMPLES);
}

/** A count that fell means a restart, which leaves a gap. @param {number} which */
function rates(which) {
  return samples.slice(1).map(({ at, counts }, index) => {
    const grown = counts[which] - samples[index].counts[which];
    return grown < 0 ? null : grown / (at - samples[index].at);
  });
}

/** @param {Api.Status} status */
export async function showOverview(status) {
  chart.setData([samples.slice(1).map(({ at }) => at), rates(0), rates(1), rates(2)]);
  show(byId("rejects"), card(["Rejects", el("span.note", "bundles, since the start")], rejects(status)));
  /** @type {Api.Journal} */
  const journal = await call("/v1/journal");
  /** @type {Api.Peer[]} */
  const peers = await call("/v1/peers").catch((error) => {
    // The books cannot be read while the mirrors are down, which is when the tiles matter most.
    show(byId("tiles"), tiles(status, undefined, journal));
    throw error;
  });
  show(byId("tiles"), tiles(status, peers, journal));
  show(
    byId("exposures"),
    card(["Exposure", el("span.note", "against the bound, with lanes in trouble first")], exposures(peers)),
  );
  show(byId("notices"), card("Notices", latest(await call("/v1/notices"), peers)));
}

/** @param {Api.Status} status @param {Api.Peer[] | undefined} peers @param {Api.Journal} journal */
function tiles(status, peers, { mirrors, standby }) {
  const { payments_complete: complete, payments_incomplete: incomplete } = status.traffic;
  const losing = peers?.flatMap((peer) => peer.lanes).filter((lane) => Number(lane.loss) > 0).length;
  const good = mirrors.filter((mirror) => mirror.connected && mirror.caught_up).length;
  return [
    tile(
      "Packets sent",
      `${figure(rates(0).at(-1))}/s`,
      `${figure(status.bundles_in_flight)} bundles in flight`,
    ),
    tile(
      "Payments complete",
      figure(complete),
      `${figure(incomplete)} incomplete, ${figure(status.pending_payments)} pending`,
    ),
    tile(
      "Peers up",
      `${status.peers_up} of ${status.peers}`,
      `${figure(status.known_nodes)} nodes known`,
      status.peers_up < status.peers ? "warn" : "plain",
    ),
    tile(
      "Lanes funded",
      `${status.lanes_funded} of ${status.lanes}`,
      losing ? `${losing} with a loss` : peers && "none with a loss",
      losing ? "bad" : "plain",
    ),
    tile(
      "Commit lag",
      duration(status.commit_lag_us / 1000),
      mirrors.length ? `${good} of ${mirrors.length} mirrors caught up` : "no mirrors",
      good < mirrors.length ? "warn" : "plain",
    ),
    ...(standby ? [standbyTile(standby)] : []),
  ];
}

/** @param {Api.Standby} standby */
function standbyTile({ instance, warm_standbys: ready, can_take_over: possible }) {
  const note = `instance ${instance}; a takeover is ${possible ? "possible" : "not possible"}`;
  return tile("Standbys ready", figure(ready), note, possible ? "plain" : "warn");
}

/** @param {Api.Status} status */
function rejects({ traffic }) {
  const counts = Object.entries(traffic.rejected).toSorted(([, one], [, other]) => other - one);
  const rows = counts
    .slice(0, ROWS)
    .map(([code, count]) => [
      [el("code", code), " ", REJECTS[code]],
      bar([count / counts[0][1], code.startsWith("F") ? "bad" : "warn"]),
      figure(count),
    ]);
  return table(["Code", "~", ">Count"], rows, "Nothing has been rejected.");
}

/** @param {Api.Peer[]} peers */
function exposures(peers) {
  const rows = lanesByTrouble(peers)
    .slice(0, ROWS)
    .map(({ peer, lane, share }) => [
      peerLabel(peer),
      lane.method,
      exposureBar(lane),
      percent(share),
      money(lane.exposure),
      money(lane.bound),
    ]);
  return table(["Peer", "Method", "~", ">", ">Exposure", ">Bound"], rows, "No lanes yet: add a peer.");
}

/** @param {Api.Notice[]} notices @param {Api.Peer[]} peers */
function latest(notices, peers) {
  /** @param {string} key */
  const nameOf = (key) => peers.find((peer) => peer.key === key)?.name ?? shortId(key);
  const rows = notices
    .slice(0, ROWS)
    .map(({ at, type, data = {} }) => [
      el("span.note", when(at)),
      badge(...(NOTICES[type] ?? [type, "plain"])),
      [data.peer && nameOf(data.peer), data.hub, " ", el("span.note", data.method ?? data.asset)],
    ]);
  return table(["Time", "What", "~Where"], rows, "Nothing to report.");
}
