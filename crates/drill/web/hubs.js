// The hubs, in a row under the nodes. A hub's state is what its nodes say of it.

import { badge, card, el, elWith, svg, table } from "./dom.js";
import { hubOf, money } from "./format.js";

const [ROW_Y, ROW_WIDTH, MAX_LABELS] = [470, 1000, 8];

/** @typedef {{ name: string, state: keyof typeof TONES, members: number[], place: number[] }} Hub */

const TONES = /** @type {const} */ ({ up: "good", down: "bad", "not answering": "bad", unknown: "plain" });

/** @param {Lab.Node} node @param {string} hub @returns {Hub["state"]} */
function stateAt({ status }, hub) {
  const account = status?.hub_accounts.find(({ method }) => hubOf(method) === hub);
  if (!status || !account) return "unknown";
  return status.hung_hubs.includes(hub) ? "not answering" : account.hub_up ? "up" : "down";
}

/** @param {Lab.Node[]} nodes @returns {Hub[]} */
export function hubsOf(nodes) {
  const names = [...new Set(nodes.flatMap(({ methods }) => methods.map(hubOf)))].toSorted();
  return names.map((name, turn) => {
    const members = [...nodes.keys()].filter((index) => nodes[index].methods.map(hubOf).includes(name));
    const said = members.map((index) => stateAt(nodes[index], name));
    const state =
      /** @type {const} */ (["up", "not answering", "down"]).find((it) => said.includes(it)) ?? "unknown";
    return { name, state, members, place: [ROW_WIDTH * ((turn + 0.5) / names.length - 0.5), ROW_Y] };
  });
}

/** @param {Hub} hub */
export const linkOf = ({ name }) => `#hub/${name}`;

/** Lines join the chosen hub to its nodes, or the chosen node to its hubs. @param {Hub[]} hubs @param {number[][]} places @param {number} chosenNode */
export function hubLines(hubs, places, chosenNode) {
  const lines = hubs.flatMap((hub) =>
    hub.members
      .filter((index) => index === chosenNode || linkOf(hub) === location.hash)
      .map((index) =>
        svg("line", {
          x1: hub.place[0],
          y1: hub.place[1],
          x2: places[index][0],
          y2: places[index][1],
          class: "account",
        }),
      ),
  );
  return svg("g", {}, lines);
}

/** @param {Hub[]} hubs */
export function hubMarks(hubs) {
  const size = Math.min(24, (0.6 * ROW_WIDTH) / hubs.length);
  return hubs.map((hub) => {
    const [[x, y], label] = [hub.place, `hub ${hub.name}${hub.state === "up" ? "" : `: ${hub.state}`}`];
    return svg(
      "a",
      { href: linkOf(hub), class: `hub ${TONES[hub.state]}`, "aria-current": linkOf(hub) === location.hash },
      svg("title", {}, label),
      svg("rect", { x: x - size / 2, y: y - size / 2, width: size, height: size, rx: 4 }),
      (hubs.length <= MAX_LABELS || hub.state !== "up") && svg("text", { x, y: y + 34 }, label),
    );
  });
}

/** @param {Hub} hub @param {Lab.Node[]} nodes @param {number} limit Of rows. */
export function hubDetails({ name, state, members }, nodes, limit) {
  const rows = members.flatMap((index) => {
    const node = nodes[index];
    return node.methods
      .filter((method) => hubOf(method) === name)
      .map((method) => {
        const account = node.status?.hub_accounts.find((account) => account.method === method);
        const free = account && stateAt(node, name) === "up" ? account.available : null;
        return [elWith("a", { href: `#${node.name}` }, node.name), method, money(free)];
      });
  });
  return card(
    [`Hub ${name}`, badge(state, TONES[state])],
    table(["Node", "~Method", ">Free at the hub"], rows.slice(0, limit), "No node uses it."),
    rows.length > limit && el("p.empty", `and ${rows.length - limit} more`),
  );
}
