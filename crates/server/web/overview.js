// The first page: traffic, rejects, lanes in trouble and the latest notices.

import { call } from "./client.js";
import { badge, byId, card, el, show, table, tile } from "./dom.js";
import { duration, figure, money, REJECTS, sum, when } from "./format.js";
import { exposureBar, laneLabel, lanesByUrgency } from "./lanes.js";
import { nameOf, peerLabel, readPeers } from "./names.js";
import { sentPerSecond, showTraffic } from "./traffic.js";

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
  rebalance_due: ["Rebalance due", "warn"],
  hedge_due: ["Hedge due", "warn"],
  stale_price: ["Stale price", "warn"],
  asset_halted: ["Asset halted", "warn"],
  loss_limit: ["Loss limit", "bad"],
  drift: ["Drift", "bad"],
};

/** @param {Api.Status} status */
export async function showOverview(status) {
  showTraffic();
  show(byId("rejects"), card(["Rejects", el("span.note", "since the node started")], rejects(status)));
  const peers = await readPeers().catch((error) => {
    // The books cannot be read while the mirrors are down, which is when the tiles matter most.
    show(byId("tiles"), tiles(status, undefined));
    throw error;
  });
  show(byId("tiles"), tiles(status, peers));
  show(
    byId("exposures"),
    card(["Exposure", el("span.note", "lanes nearest their bound first")], exposures(peers, status)),
  );
  show(byId("notices"), card("Notices", latest(await call("/v1/notices"))));
}

/** @param {Api.Journal | undefined} journal */
export function showWithoutStatus(journal) {
  showTraffic();
  const unknown = ["Packets sent", "Payments complete", "Peers up", "Lanes funded"];
  show(
    byId("tiles"),
    unknown.map((label) => tile(label, money(null), "")),
    journal && mirrorsTile(journal),
    journal?.standby && standbyTile(journal.standby),
  );
}

/** @param {Api.Status} status @param {Api.Peer[] | undefined} peers */
function tiles(status, peers) {
  const { payments_complete: complete, payments_incomplete: incomplete } = status.traffic;
  const losing = peers?.flatMap((peer) => peer.lanes).filter((lane) => Number(lane.loss) > 0).length;
  const [rate, { disk, standby }] = [sentPerSecond(), status.journal];
  return [
    tile(
      "Packets sent",
      rate === null ? money(null) : `${figure(rate)}/s`,
      `${figure(status.bundles_in_flight)} bundles in flight`,
    ),
    tile(
      "Payments complete",
      figure(complete),
      `${figure(incomplete)} incomplete, ${figure(status.pending_payments)} pending`,
    ),
    tile("Bad payments", figure(status.traffic.payments_bad), "failed, or over 5 s"),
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
    lagTile(status),
    disk && diskTile(disk),
    standby && standbyTile(standby),
  ];
}

/** @param {Api.Status} status */
function lagTile({ commit_lag_us: lag, journal: { mirrors, stalled } }) {
  const good = mirrors.filter((mirror) => mirror.connected && mirror.caught_up).length;
  const note = mirrors.length ? `${good} of ${mirrors.length} mirrors caught up` : "no mirrors";
  // With nothing to commit the lag is zero, even if nothing could be.
  if (stalled) return tile("Commit lag", "stopped", note, "bad");
  return tile("Commit lag", duration(lag / 1000), note, good < mirrors.length ? "warn" : "plain");
}

/** @param {Api.Disk} disk */
function diskTile({ free_bytes: free, bytes_per_day: daily }) {
  const note = daily ? `enough for ${figure(Math.floor(free / daily))} days` : "not filling";
  return tile("Disk free", `${(free / 1e9).toFixed(1)} GB`, note);
}

/** @param {Api.Journal} journal */
function mirrorsTile({ mirrors }) {
  const up = mirrors.filter(({ connected }) => connected).length;
  return tile("Mirrors up", `${up} of ${mirrors.length}`, "", up < mirrors.length ? "warn" : "plain");
}

/** @param {Api.Standby} standby */
function standbyTile({ is_standby, has_primary, warm_standbys: ready, can_take_over: possible }) {
  const note = `a takeover is ${possible ? "possible" : "not possible"}`;
  if (is_standby)
    return tile("Primary", has_primary ? "up" : "not heard", note, has_primary ? "plain" : "bad");
  return tile("Standbys ready", figure(ready), note, possible ? "plain" : "warn");
}

/** @param {Api.Status} status */
function rejects({ traffic }) {
  const kinds = [traffic.payment_failures, traffic.own_rejected, traffic.rejected];
  const rows = [...new Set(kinds.flatMap(Object.keys))]
    .map((code) => ({ code, counts: kinds.map((kind) => kind[code] ?? 0) }))
    .toSorted((one, other) => other.counts[0] - one.counts[0] || sum(other.counts) - sum(one.counts))
    .slice(0, ROWS)
    .map(({ code, counts }) => [
      el("span.memo", el("code", code), " ", REJECTS[code]),
      ...counts.map((count) => el(count ? "span" : "span.note", figure(count))),
    ]);
  return table(
    ["~Code", ">Failed payments", ">Own bundles", ">Refused here"],
    rows,
    "Nothing has been rejected.",
  );
}

/** @param {Api.Peer[]} peers @param {Api.Status} status */
function exposures(peers, status) {
  const rows = lanesByUrgency(peers)
    .slice(0, ROWS)
    .map(({ peer, lane }) => [
      peerLabel(peer, status),
      laneLabel(lane),
      exposureBar(lane),
      money(lane.exposure),
      money(lane.bound),
    ]);
  return table(["Peer", "Method", "~Of its bound", ">Exposure", ">Bound"], rows, "No lanes yet: add a peer.");
}

/** @param {Api.Notice[]} notices */
function latest(notices) {
  const rows = notices
    .slice(0, ROWS)
    .map(({ at, type, data = {} }) => [
      el("span.note", when(at)),
      badge(...(NOTICES[type] ?? [type, "plain"])),
      [data.peer && nameOf(data.peer), data.hub, " ", el("span.note", data.method ?? data.asset)],
    ]);
  return table(["Time", "What", "~Where"], rows, "Nothing to report.");
}
