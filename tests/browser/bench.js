// Times the console and the metrics at a node with 200 peers, and what watching a node costs it.
//
//   cargo build --release --bin tallow --example load
//   node tests/browser/bench.js [pages] [console] [stream]
//
// Two of the peers are running. The others are configured, with two lanes each, and down.

import { execFile, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { readdirSync, readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { KES, Mesh, USD } from "../interop/support/mesh.js";
import { launch } from "./support.js";

const built = (name) => fileURLToPath(new URL(`../../target/release/${name}`, import.meta.url));
const PEERS = 200;
const SECONDS = Number(process.env.BENCH_SECONDS ?? 4);
const RUNS = Number(process.env.BENCH_RUNS ?? 7);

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
    await timed(`GET ${path}`, 101, async (start) => {
      await (await fetch(maker.url + path, { headers: { authorization: `Bearer ${maker.token}` } })).text();
      return performance.now() - start;
    });
  }
  const page = await openConsole();
  /** From the click until the page has been fetched, built and laid out. */
  const visit = (name) =>
    new Promise((resolve) => {
      const [start, main] = [performance.now(), document.getElementById(`${name}-page`)];
      const shown = () => main.offsetHeight > 0 && resolve(performance.now() - start);
      new MutationObserver(shown).observe(main, { attributeFilter: ["hidden"] });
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

async function pay() {
  const options = { url: west.url, token: sender.token, account: sender.name, to: receiver.address };
  const flags = Object.entries({ ...options, "in-flight": 2048, seconds: SECONDS }).map(
    ([name, value]) => `--${name}=${value}`,
  );
  return JSON.parse((await promisify(execFile)(built("examples/load"), ["batch", ...flags])).stdout);
}

/** Runs with and without a watcher take turns, so that a noisy moment does not fall on one alone. */
async function compare(label, node, watch) {
  const runs = { without: [], with: [] };
  for (let run = 0; run < 2 * RUNS; run++) {
    const watcher = [1, 2].includes(run % 4) ? await watch() : undefined;
    runs[watcher ? "with" : "without"].push(await cpuDuring(node, pay));
    await watcher?.close();
  }
  for (const [which, results] of Object.entries(runs)) {
    const rates = results.map(([{ per_s }]) => per_s);
    const costs = results.map(([{ done }, logicMs]) => (1000 * logicMs) / done);
    console.log(
      `${which} ${label}: ${spread(rates, 0)} payments/s, ${spread(costs)} µs each on the logic thread`,
    );
  }
}

async function withConsole() {
  for (const watch of [() => undefined, openConsole]) {
    const page = await watch();
    const [, logic, all] = await cpuDuring(maker, () => sleep(10_000));
    console.log(
      `idle ${page ? "with" : "without"} a console: ${(logic / 100).toFixed(2)}% of a core on the logic thread, ${(all / 100).toFixed(2)}% in all`,
    );
    await page?.close();
  }
  await compare("a console at the forwarding node", maker, openConsole);
}

function listen() {
  const curl = spawn(
    "curl",
    ["-sN", "--noproxy", "*", "--oauth2-bearer", west.token, `${west.url}/v1/events`],
    { stdio: "ignore" },
  );
  return { close: () => curl.kill() };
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

const parts = {
  pages,
  console: withConsole,
  stream: () => compare("a stream at the sending node", west, listen),
};
try {
  for (const name of process.argv.length > 2 ? process.argv.slice(2) : Object.keys(parts))
    await parts[name]();
} finally {
  await Promise.all([browser.close(), mesh.stop()]);
}
