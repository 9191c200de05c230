// One name for each node, on every page: the operator's name for a peer, and otherwise the start of its id.

import { call } from "./client.js";
import { badge, el, elWith } from "./dom.js";
import { nodeOf, shortId } from "./format.js";
import { customer } from "./session.js";

/** How long names are reused by pages that need nothing else of the peers. */
const FRESH_MS = 5000;

/** @type {Api.Peer[]} */
let peers = [];
let readAt = 0;
let ownId = "";

/** @param {string} id */
export const setOwnId = (id) => void (ownId = id);

export async function readPeers() {
  [peers, readAt] = [await call("/v1/peers"), Date.now()];
  return peers;
}

/** A customer may not know the node's peers. */
export async function readNames() {
  if (!customer() && Date.now() - readAt > FRESH_MS) await readPeers();
}

/** @param {string} idOrKey */
export function nameOf(idOrKey) {
  const peer = peers.find(({ id, key }) => id === idOrKey || key === idOrKey);
  const name = idOrKey === ownId ? "this node" : peer?.name;
  return name ? elWith("span", { title: peer?.id ?? ownId }, name) : shortId(peer?.id ?? idOrKey);
}

/** Each peer's id or key is followed by its name. @param {string} text */
export const withNames = (text) =>
  text.replace(/\b[a-z2-7]{20,}\b/g, (word) => {
    const name = peers.find(({ id, key }) => id === word || key === word)?.name;
    return name ? `${word} (${name})` : word;
  });

/** The ids and keys of the first 15 nodes whose names have this in them. @param {string} text */
export function nodesNamed(text) {
  const nodes = [{ name: "this node", id: ownId, key: ownId }, ...peers];
  const named = nodes.filter(({ name }) => name?.toLowerCase().includes(text.toLowerCase()));
  return named.slice(0, 15).flatMap(({ id, key }) => [id, key]);
}

/** Such as "bruno at east". @param {string} address */
export function payee(address) {
  const account = address.match(/^g\.tallow(?:\.[^.]+){3}\.([^.]+)$/)?.[1];
  return elWith("bdi", { title: address }, account ? [`${account} at `, nameOf(nodeOf(address))] : address);
}

/** @param {Api.Peer} peer @param {Api.Status} status */
export function peerLabel({ name, id, up, frozen }, { hung_peers: hung }) {
  const [state, tone] = !up
    ? ["down", "bad"]
    : hung.includes(name ?? "")
      ? ["not answering", "warn"]
      : ["up", "good"];
  const dot = elWith(`i.dot.${tone}`, { title: state, role: "img", "aria-label": state });
  const note = name ? state !== "up" && badge(state, up ? "warn" : "bad") : badge("removed", "plain");
  return [dot, nameOf(id), note, frozen && badge("frozen", "warn")];
}

/** @type {Record<string, [import("./dom.js").Tone, string]>} */
const RESULTS = {
  match: ["good", "the name matches"],
  close: ["warn", "the name is close"],
  none: ["bad", "no such payee"],
  unknown: ["warn", "not confirmed"],
};

/** What a receiver has said of a payee's name. @param {Api.Check} check */
export function verdictOf({ result, name }) {
  const [tone, words] = RESULTS[result];
  return el("div", badge(words, tone), name && [" On record: ", el("bdi", name)]);
}
