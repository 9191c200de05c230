// Times the console and the metrics at a node with 200 peers, and what watching a node costs it.
//
//   cargo build --release --bin tallow --example load
//   node tests/browser/bench.js [pages] [console] [stream]
//
// Two of the peers are running. The others are configured, with two lanes each, and down.

import { randomInt } from "node:crypto";
import { readdirSync, readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { KES, Mesh, USD } from "../interop/support/mesh.js";
import { kill, start } from "../interop/support/processes.js";
import { launch } from "./support.js";

const built = (name) => fileURLToPath(new URL(`../../target/release/${name}`, import.meta.url));
const PEERS = 200;
const PAIRS = Number(process.env.BENCH_PAIRS ?? 40);
/** The console asks once in this time. */
const WINDOW_MS = 1000;

const median = (values) => values.toSorted((one, other) => one - other)[Math.floor(values.length / 2)];
const spread = (values, decimals = 1) =>
  `${median(values).toFixed(decimals)} (${Math.min(...values).toFixed(decimals)} to ${Math.max(...values).toFixed(decimals)})`;

/** Of the logic thread, and of all threads that are alive. */
function cpuMs(node) {
  const { pid } = node.children.at(-1);
  const ofThread = (id) =>
    Number(readFileSync(`/proc/${pid}/task/${id}/schedstat`, "utf8").split(" ")[0]) / 1e6;
  return [ofThread(pid), readdirSync(`/proc/${pid}/task`).reduce((sum, id) => sum + ofThread(id), 0)];
}

async function cpuDuring(node, work) {
  const [before, result] = [cpuMs(node), await work()];
  return [result, ...cpuMs(node).map((after, which) => after - before[which])];
}

async function timed(label, times, work) {
  const ms = [];
  while (ms.length < times) ms.push(await work(performance.now()));
  console.log(`${label}: ${spread(ms)} ms`);
}

async function openConsole() {
  const page = await browser.newPage();
  await page.goto(`${maker.url}/console/#token=${maker.token}`);
  await page.locator("#tiles .tile").first().waitFor();
  return page;
}

async function pages() {
  for (const path of ["/metrics", "/v1/peers"]) {
    await timed(`GET ${path}`, 101, async (began) => {
      await (await fetch(maker.url + path, { headers: { authorization: `Bearer ${maker.token}` } })).text();
      return performance.now() - began;
    });
  }
  const page = await openConsole();
  /** From the click until the page has been fetched, built and laid out. */
  const visit = (name) =>
    new Promise((resolve) => {
      const [began, main] = [performance.now(), document.getElementById(`${name}-page`)];
      const shown = () => main.querySelector("td")?.offsetHeight > 0 && resolve(performance.now() - began);
      new MutationObserver(shown).observe(main, { childList: true, subtree: true });
      location.hash = name;
    });
  for (const name of ["overview", "peers", "funding", "prices"]) {
    await timed(`console, ${name}`, 21, async () => {
      await page.evaluate(visit, "pay");
      await sleep(100);
      return page.evaluate(visit, name);
    });
  }
  await page.close();
}

function startPaying(seconds) {
  const options = {
    url: west.url,
    token: sender.token,
    account: sender.name,
    to: receiver.address,
    "in-flight": 2048,
    seconds,
  };
  return start(built("examples/load"), [
    "batch",
    ...Object.entries(options).map(([name, value]) => `--${name}=${value}`),
  ]);
}

/** Packets a second, and the logic thread's µs for each. */
async function measureWindow(node) {
  const sent = async () => (await node.call("GET", "/v1/status")).traffic.packets_sent;
  const [before, began] = [await sent(), performance.now()];
  const [, logicMs] = await cpuDuring(node, () => sleep(WINDOW_MS));
  const packets = (await sent()) - before;
  return [(1000 * packets) / (performance.now() - began), (1000 * logicMs) / packets];
}

/** The mean change within pairs, with its standard error. */
function change(pairs) {
  const logs = pairs.map(([without, watched]) => Math.log(watched / without));
  const mean = logs.reduce((sum, log) => sum + log) / logs.length;
  const variance = logs.reduce((sum, log) => sum + (log - mean) ** 2, 0) / (logs.length - 1);
  return `${(100 * mean).toFixed(1)}% ± ${(100 * Math.sqrt(variance / logs.length)).toFixed(1)}`;
}

/** Short windows with and without a watcher take turns under one load, so that noise falls on both alike. */
async function compare(label, node, setWatching) {
  const [load, pairs] = [startPaying(Math.ceil((3 * PAIRS * WINDOW_MS) / 1000) + 5), []];
  await sleep(WINDOW_MS);
  while (pairs.length < PAIRS) {
    const pair = [];
    for (const watching of pairs.length % 2 ? [1, 0] : [0, 1]) {
      await setWatching(watching);
      pair[watching] = await measureWindow(node);
    }
    pairs.push(pair);
  }
  await Promise.all([setWatching(0), kill(load)]);
  for (const [which, what] of ["packets/s", "µs a packet on the logic thread"].entries()) {
    const values = pairs.map((pair) => pair.map((result) => result[which]));
    console.log(`${what}: ${spread(values.map(([without]) => without))}; with ${label}: ${change(values)}`);
  }
}

async function withConsole() {
  const page = await openConsole();
  // A console that is out of view asks nothing.
  const setWatching = (watching) =>
    page.evaluate(
      (value) => Object.defineProperty(document, "hidden", { value, configurable: true }),
      !watching,
    );
  for (const watching of [0, 1]) {
    await setWatching(watching);
    const [, logic, all] = await cpuDuring(maker, () => sleep(5000));
    console.log(
      `idle, ${watching} consoles: ${(logic / 50).toFixed(2)}% of a core on the logic thread, ${(all / 50).toFixed(2)}% in all`,
    );
  }
  await compare("a console at the forwarding node", maker, setWatching);
  await page.close();
}

function withStream() {
  let curl;
  return compare("a stream at the sending node", west, async (watching) => {
    await kill(curl);
    if (watching)
      curl = start("curl", ["-sN", "--noproxy", "*", "--oauth2-bearer", west.token, `${west.url}/v1/events`]);
  });
}

const [mesh, browser] = [new Mesh({ binary: built("tallow"), mirrors: true }), await launch()];
const { west, maker, east } = await mesh.corridor();
const sender = await west.openAccount("sender", { method: USD }, "1000000");
const receiver = await east.openAccount("receiver", { method: KES });
const limits = { hold: "100", cap: "50", largest_packet: "10" };
for (let peer = 2; peer < PEERS; peer++) {
  // Any 32 bytes will do for a peer that never dials. The last digit of their base32 is mostly padding.
  const key = `${Array.from({ length: 51 }, () => String.fromCodePoint(97 + randomInt(26))).join("")}a`;
  await maker.call("PUT", `/v1/peers/peer${peer}`, { key, lanes: { [USD]: limits, [KES]: limits } });
}

const parts = { pages, console: withConsole, stream: withStream };
try {
  for (const name of process.argv.length > 2 ? process.argv.slice(2) : Object.keys(parts))
    await parts[name]();
} finally {
  await Promise.all([browser.close(), mesh.stop()]);
}
