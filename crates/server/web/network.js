// The nodes that have announced themselves, and which of them may relay this node's payments.

import { call, refreshNow } from "./client.js";
import { ask } from "./dialog.js";
import { badge, button, byId, el, onPress, show, table } from "./dom.js";
import { percent } from "./format.js";
import { nameOf, readNames } from "./names.js";

const ROWS = 50;
/** The node's own page may be far longer, so it is read less often the more it has. */
const REST_MS_PER_NODE = 10;

/** The last id on each earlier page. @type {string[]} */
let earlier = [];
let rereadAt = 0;

/** @param {Api.KnownNode} node @param {string} ownId */
function row({ id, fee_ppm: fee, spread_ppm: spread, methods, peers, may_relay: mayRelay }, ownId) {
  const verb = mayRelay ? "Bar" : "Allow";
  return [
    [nameOf(id), !mayRelay && id !== ownId && badge("barred", "warn")],
    methods.join(", "),
    peers.length,
    percent(fee / 1e6, 3),
    spread === null ? el("span.note", "no maker") : percent(spread / 1e6, 2),
    id !== ownId && button(verb, verb.toLowerCase(), id, `${verb} ${nameOf(id).textContent}`),
  ];
}

/** @param {Api.Status} status */
export async function showNetwork({ id }) {
  if (byId("nodes").hasChildNodes() && Date.now() < rereadAt) return;
  const [asked, after] = [earlier, earlier.at(-1)];
  /** @type {[{ nodes: Api.KnownNode[], next: string | null }, void]} */
  const [page] = await Promise.all([call(`/v1/nodes${after ? `?after=${after}` : ""}`), readNames()]);
  if (asked !== earlier) return;
  rereadAt = Date.now() + REST_MS_PER_NODE * page.nodes.length;
  const [rows, next] = [
    page.nodes.slice(0, ROWS),
    page.nodes.length > ROWS ? page.nodes[ROWS - 1].id : page.next,
  ];
  show(
    byId("nodes"),
    table(
      ["Node", "~Methods", ">Peers", ">Fee", ">Spread", ">"],
      rows.map((node) => row(node, id)),
      "No more nodes.",
    ),
    el("div.buttons", after && button("Previous", "previous", ""), next && button("Next", "next", next)),
  );
}

/** @param {string[]} ids */
function turnTo(ids) {
  [earlier, rereadAt] = [[...new Set(ids)], 0];
  refreshNow();
}

/** @param {string} id @param {boolean} mayRelay */
function choose(id, mayRelay) {
  const [verb, text] = mayRelay
    ? ["Allow", "Your customers' payments may pass through it."]
    : [
        "Bar",
        "Your customers' payments go round it, or fail if they cannot. They can still pay its accounts.",
      ];
  ask({ title: `${verb} ${nameOf(id).textContent} as a relay`, text, verb }, async () => {
    await call(`/v1/relays/${id}`, { may_relay: mayRelay }, "PUT");
    turnTo(earlier);
  });
}

onPress(byId("nodes"), {
  bar: (id) => choose(id, false),
  allow: (id) => choose(id, true),
  next: (id) => turnTo([...earlier, id]),
  previous: () => turnTo(earlier.slice(0, -1)),
});
