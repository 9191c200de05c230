// The whole network. Each country is a cluster on a ring, with its makers on the side that faces the others.

import { badge, bar, byId, card, el, elWith, show, svg, table, tile } from "./dom.js";
import { figure, money, shortId, sum } from "./format.js";
import { call, keepFresh } from "./client.js";
import { hubDetails, hubLines, hubMarks, hubsOf, linkOf } from "./hubs.js";

const COLOURS = ["blue", "good", "violet", "pink", "teal", "warn"];
const GOLDEN_ANGLE = Math.PI * (3 - Math.sqrt(5));
/** The drawing is this much wider than it is high. */
const STRETCH = 1.4;
const MAX_LABELS = 40;
const ROWS = 14;
/** A link stays lit this long, so that a single payment can be seen. */
const LIT_MS = 3000;
/** What grew over longer than this, as in a hidden tab, is not traffic of the moment. */
const MAX_INTERVAL_MS = 4000;

/** @type {{ at: number, nodes: Lab.Node[] }} */
let before = { at: 0, nodes: [] };
/** When money last crossed, by `from-to`. @type {Map<string, number>} */
const crossedAt = new Map();

/** @param {number} distance @param {number} angle @param {number[]} from */
const step = (distance, angle, [x, y] = [0, 0]) => [
  x + STRETCH * distance * Math.cos(angle),
  y + distance * Math.sin(angle),
];

/** It depends on the plan alone, so nothing moves while you watch. @param {Lab.Node[]} nodes */
function layOut(nodes) {
  const countries = [...new Set(nodes.map(({ country }) => country))].toSorted((one, other) => one - other);
  const ring = countries.length > 1 ? 255 : 0;
  const room = countries.length > 1 ? Math.min(115, 0.9 * ring * Math.sin(Math.PI / countries.length)) : 340;
  /** @type {number[][]} */
  const places = [];
  const labels = countries.map((country, turn) => {
    const angle = (2 * Math.PI * (turn + 0.5)) / countries.length;
    const members = [...nodes.keys()].filter((index) => nodes[index].country === country);
    const spots = members.map((_, n) =>
      step(room * Math.sqrt((n + 0.5) / members.length), n * GOLDEN_ANGLE + turn, step(ring, angle)),
    );
    spots.sort((one, other) => Math.hypot(...one) - Math.hypot(...other));
    members.sort((one, other) => nodes[other].links.length - nodes[one].links.length);
    members.forEach((index, n) => (places[index] = spots[n]));
    const [x, y] = step(ring, angle);
    const label = {
      x,
      y: y + (y < 0 ? -room - 18 : room + 44),
      class: `country ${COLOURS[country % COLOURS.length]}`,
    };
    return svg("text", label, nodes[members[0]].home);
  });
  return { places, labels };
}

/** Each once. One is down if either end says so. @param {Lab.Node[]} nodes */
const linksOf = (nodes) =>
  nodes.flatMap(({ links }, index) =>
    links
      .filter(({ peer }) => peer > index)
      .map(({ peer, up }) => {
        const back = nodes[peer].links.find((link) => link.peer === index);
        return {
          index,
          peer,
          isDown: up === false || back?.up === false,
          isKnown: (up ?? back?.up ?? null) !== null,
        };
      }),
  );

/** Whether its lanes could be read. @param {Lab.Node} node */
const hasBooks = ({ status, links }) => !!status && links.every(({ up }) => up !== null);

/** @param {Lab.Node[]} nodes @param {number[][]} places @param {number} chosen */
function lines(nodes, places, chosen) {
  /** @param {number} from @param {number} to */
  const isLit = (from, to) => Date.now() - (crossedAt.get(`${from}-${to}`) ?? 0) < LIT_MS;
  const links = linksOf(nodes);
  const drawn = links.map(({ index, peer, isDown }) => {
    const [[x1, y1], [x2, y2]] = isLit(peer, index)
      ? [places[peer], places[index]]
      : [places[index], places[peer]];
    const states = {
      chosen: chosen === index || chosen === peer,
      down: isDown,
      busy: isLit(index, peer) || isLit(peer, index),
    };
    return svg("line", {
      x1,
      y1,
      x2,
      y2,
      class: Object.entries(states)
        .flatMap(([name, holds]) => (holds ? name : []))
        .join(" "),
    });
  });
  return svg("g", { style: `--faint: ${Math.min(0.35, 2.2 / Math.sqrt(links.length)).toFixed(2)};` }, drawn);
}

/** @param {Lab.Node[]} nodes @param {number[][]} places @param {number} chosen */
function dots(nodes, places, chosen) {
  const size = Math.min(11, 80 / Math.sqrt(nodes.length));
  return nodes.map(({ name, country, maker, status, console }, index) => {
    const [cx, cy] = places[index];
    const classes = `${COLOURS[country % COLOURS.length]} ${console && !status ? "silent" : ""}`;
    return svg(
      "a",
      { href: `#${name}`, class: classes, "aria-current": index === chosen },
      svg("title", {}, name),
      maker && svg("circle", { cx, cy, r: 1.6 * size, class: "ring" }),
      svg("circle", { cx, cy, r: size }),
      nodes.length <= MAX_LABELS && svg("text", { x: cx, y: cy + 1.6 * size + 16 }, name),
    );
  });
}

/** @param {Lab.Node} node */
const nodeLink = ({ name }) => elWith("a", { href: `#${name}` }, name);

/** @param {Lab.Node} node @param {Lab.Node[]} nodes */
function details({ name, id, home, maker, status, console, links }, nodes) {
  const rows = links
    .slice(0, ROWS)
    .map(({ peer, up, sent_usd, exposure_usd, bound_usd }) => [
      [el(`i.dot.${up === null ? "note" : up ? "good" : "bad"}`), nodeLink(nodes[peer])],
      up !== null && bar([exposure_usd / bound_usd, "accent"]),
      up !== null ? figure(sent_usd, 2) : money(null),
    ]);
  const state = status
    ? badge("up", "good")
    : badge(console ? "no answer" : "on another machine", console ? "bad" : "plain");
  return card(
    [name, state, maker && badge("maker", "plain"), el("span.note", home, " ", shortId(id))],
    status?.problems.map((problem) => el("p.bad", problem)),
    console && el("p", elWith("a", { href: console, target: "_blank", rel: "noopener" }, "Open its console")),
    table(["Peer", "~Exposure, of its bound", ">Sent, USD"], rows, "No peers."),
    links.length > ROWS && el("p.empty", `and ${links.length - ROWS} more`),
  );
}

/** @param {Lab.Node | undefined} node */
const packetsSent = (node) => node?.status?.traffic.packets_sent ?? 0;

/** @param {Lab.Node[]} nodes */
function busiest(nodes) {
  const ranked = nodes.toSorted((one, other) => packetsSent(other) - packetsSent(one)).slice(0, ROWS);
  const rows = ranked.map((node) => [
    [el(`i.dot.${node.status ? "good" : "bad"}`), nodeLink(node)],
    el("span.note", node.home),
    node.links.length,
    node.status ? figure(packetsSent(node)) : money(null),
  ]);
  return card(
    ["Nodes", el("span.note", "choose one for its peers and its console")],
    table(["Node", "~Home", ">Peers", ">Packets sent"], rows, ""),
  );
}

/** @param {Lab.Node[]} nodes @param {import("./hubs.js").Hub[]} hubs */
function tiles(nodes, hubs) {
  const here = nodes.filter((node) => node.console);
  const [answering, ends] = [here.filter((node) => node.status), here.flatMap((node) => node.links)];
  const lost = hubs.filter(({ state }) => state !== "up");
  /** @param {Lab.Node[]} some */
  const among = (some) => some.length < nodes.length && `at the ${some.length} nodes that answer`;
  const [partly, links] = [among(answering), linksOf(nodes)];
  const [down, unknown] = [links.filter(({ isDown }) => isDown), links.filter(({ isKnown }) => !isKnown)];
  const doubts = [
    down.length > 0 && `${down.length} down`,
    unknown.length > 0 && `${unknown.length} unknown`,
  ];
  const stopped = answering.filter(({ status }) => status?.journal.stalled);
  const grown = nodes.map((node, index) =>
    before.nodes[index]?.status ? Math.max(0, packetsSent(node) - packetsSent(before.nodes[index])) : 0,
  );
  return [
    tile(
      "Nodes up",
      `${answering.length} of ${here.length}`,
      stopped.length > 0
        ? `${stopped.length} can record nothing: see their mirrors`
        : `${nodes.filter(({ maker }) => maker).length} make prices`,
      answering.length < here.length || stopped.length > 0 ? "bad" : "plain",
    ),
    tile(
      "Hubs up",
      `${hubs.length - lost.length} of ${hubs.length}`,
      lost.map(({ name, state }) => `${name}: ${state}`).join(", ") || "all up",
      lost.length > 0 ? "bad" : "plain",
    ),
    tile(
      "Links",
      figure(links.length),
      doubts.filter(Boolean).join(", ") || "all up",
      down.length > 0 ? "warn" : "plain",
    ),
    tile(
      "Packets over links",
      before.nodes.length > 0 ? `${figure((1000 * sum(grown)) / (Date.now() - before.at))}/s` : money(null),
      `${figure(sum(nodes.map(packetsSent)))} ${partly || "in all"}`,
    ),
    tile(
      "Payments complete",
      figure(sum(nodes.map(({ status }) => status?.traffic.payments_complete ?? 0))),
      partly || "since the nodes started",
    ),
    tile(
      "In holds",
      `$${figure(sum(ends.map(({ exposure_usd }) => exposure_usd)))}`,
      among(nodes.filter(hasBooks)) || "at the opening prices",
    ),
  ];
}

/** @param {Lab.Node[]} nodes */
function noteCrossings(nodes) {
  for (const [index, earlier] of before.nodes.entries()) {
    for (const [which, { peer, sent_usd }] of nodes[index].links.entries()) {
      if (hasBooks(earlier) && sent_usd > earlier.links[which].sent_usd)
        crossedAt.set(`${index}-${peer}`, Date.now());
    }
  }
}

await keepFresh(async () => {
  /** @type {Lab.Node[]} */
  const nodes = await call("/v1/map");
  const chosen = nodes.findIndex(({ name }) => `#${name}` === location.hash);
  const { places, labels } = layOut(nodes);
  const hubs = hubsOf(nodes);
  const hub = hubs.find((hub) => linkOf(hub) === location.hash);
  if (Date.now() - before.at > MAX_INTERVAL_MS) before.nodes = [];
  noteCrossings(nodes);
  show(byId("tiles"), tiles(nodes, hubs));
  show(
    byId("map"),
    hubLines(hubs, places, chosen),
    lines(nodes, places, chosen),
    labels,
    dots(nodes, places, chosen),
    hubMarks(hubs),
  );
  show(
    byId("details"),
    hub ? hubDetails(hub, nodes, ROWS) : chosen < 0 ? busiest(nodes) : details(nodes[chosen], nodes),
  );
  show(byId("identity"), (hub || chosen >= 0) && elWith("a", { href: "#all" }, "All nodes"));
  before = { at: Date.now(), nodes };
});
