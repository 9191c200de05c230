// Times each of a node's interfaces, and BTP beside ilp-connector in the same run.
//
//   cargo build --release --bin tallow --example load
//   node tests/interop/bench.js [btp] [api] [idle] [history]
//
// The nodes sync to disk and to two mirrors each. ilp-connector keeps its balances in memory.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { randomUUID } from "node:crypto";
import { readdirSync, readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { CHILD_SECRET, child, childUrl, connector } from "./support/clients.js";
import { KES, Mesh, USD } from "./support/mesh.js";
import { eventually, freePorts, kill } from "./support/processes.js";

const built = (name) => fileURLToPath(new URL(`../../target/release/${name}`, import.meta.url));
const SECONDS = Number(process.env.BENCH_SECONDS ?? 3);
const RUNS = Number(process.env.BENCH_RUNS ?? 3);
const MICROS_PER_TICK = 10_000;
const REST_MS = 10_000;
const LONE_PAYMENTS = 100;
const LONG_HISTORY = 10_000_000;

function cpuMicros({ pid }) {
  const [user, system] = readFileSync(`/proc/${pid}/stat`, "utf8").split(" ").slice(13, 15);
  return (Number(user) + Number(system)) * MICROS_PER_TICK;
}

/** Finer than ticks, but it leaves out threads that have ended. */
function liveCpuMicros({ pid }) {
  const nanos = (thread) => parseInt(readFileSync(`/proc/${pid}/task/${thread}/schedstat`, "utf8"));
  return readdirSync(`/proc/${pid}/task`).reduce((sum, thread) => sum + nanos(thread), 0) / 1000;
}

const webSocket = (btpUrl) => btpUrl.replace("btp+", "");
const withoutToken = (btpUrl) => webSocket(btpUrl).replace(/:[^/]*@/, "");

async function run({ label, kind, processes, options }, inFlight) {
  const flags = Object.entries({ ...options, "in-flight": inFlight, seconds: SECONDS });
  const cpu = () => processes.reduce((sum, each) => sum + cpuMicros(each), 0);
  const before = cpu();
  const args = [kind, ...flags.map(([name, value]) => `--${name}=${value}`)];
  const result = JSON.parse((await promisify(execFile)(built("examples/load"), args)).stdout);
  return { label, inFlight, ...result, cpu_us: Math.round((cpu() - before) / result.done) };
}

/** Runs the cases in turn, again and again, so that a noisy moment does not fall on one alone. */
async function compare(cases) {
  const rows = cases.flatMap((each) => each.inFlight.map((inFlight) => ({ each, inFlight, runs: [] })));
  for (let round = 0; round < RUNS; round++) {
    for (const row of rows) row.runs.push(await run(row.each, row.inFlight));
  }
  console.log("| interface | in flight | each run, per second | p50 ms | p99 ms | CPU µs each | failed |");
  console.log("|---|---|---|---|---|---|---|");
  for (const { runs } of rows) {
    const median = runs.toSorted((a, b) => a.per_s - b.per_s)[Math.floor(RUNS / 2)];
    const rates = runs.map(({ per_s }) => per_s.toLocaleString("en")).join(" / ");
    const failed = runs.reduce((sum, each) => sum + each.failed, 0);
    console.log(
      `| ${[median.label, median.inFlight, rates, median.p50_ms, median.p99_ms, median.cpu_us, failed].join(" | ")} |`,
    );
  }
}

async function packets(mesh) {
  const node = await mesh.addNode("solo", [await mesh.addHub(USD)]);
  const sender = await node.openAccount("sender", { method: USD }, "1000");
  const receiver = await node.openAccount("receiver", { method: USD });
  const own = { token: sender.token, to: receiver.address, receiver: webSocket(receiver.btp) };

  const ports = [await freePorts(), await freePorts()];
  const rival = await connector("g.rival", "USD", { sender: child(ports[0]), receiver: child(ports[1]) });
  const [url, atReceiver] = [withoutToken(childUrl(ports[0])), webSocket(childUrl(ports[1]))];

  const tallow = { processes: node.children, kind: "btp" };
  await compare([
    {
      ...tallow,
      label: "BTP, Tallow",
      options: { ...own, url: withoutToken(sender.btp) },
      inFlight: [1, 256, 8192],
    },
    {
      label: "BTP, ilp-connector",
      kind: "btp",
      processes: [rival],
      options: { url, token: CHILD_SECRET, to: "g.rival.receiver", receiver: atReceiver },
      inFlight: [1, 256, 1024],
    },
    {
      ...tallow,
      label: "ILP over HTTP",
      kind: "ilp-over-http",
      options: { ...own, url: sender.ilp },
      inFlight: [1, 2048],
    },
  ]);
  await kill(rival);
}

async function api(mesh) {
  const { west, east } = await mesh.corridor();
  const sender = await west.openAccount("sender", { method: USD }, "1000000");
  const { address } = await east.openAccount("receiver", { method: KES });
  const options = { url: west.url, token: sender.token, account: sender.name, to: address };
  const common = { processes: west.children, options };
  await compare([
    { ...common, label: "payments, singly", kind: "payments", inFlight: [1, 512] },
    { ...common, label: "payments, in a batch", kind: "batch", inFlight: [1, 2048] },
    { ...common, label: "quotes", kind: "quotes", inFlight: [1, 64] },
    { ...common, label: "pages of history", kind: "history", inFlight: [1] },
  ]);
}

/** Five nodes in a line: what they cost at rest, and how long a lone payment takes from end to end. */
async function idle(mesh) {
  const [hub, line] = [await mesh.addHub(USD), []];
  for (const name of "abcde") line.push(await mesh.addNode(name, [hub]));
  for (const [at, node] of line.slice(1).entries()) {
    await mesh.link(line[at], node, USD, { hold: "10000", cap: "5000", largest_packet: "100" });
  }
  const sender = await line[0].openAccount("sender", { method: USD }, "1000");
  const { address } = await line[4].openAccount("receiver", { method: USD });
  const pay = async () => {
    const since = performance.now();
    const payment = { key: randomUUID(), to: address, amount: "1" };
    const { state, hops } = await sender.call("POST", "/payments", payment);
    assert.deepEqual([state, hops], ["complete", 4]);
    return performance.now() - since;
  };
  await eventually(pay);

  for (let round = 0; round < RUNS; round++) {
    const times = [];
    while (times.length < LONE_PAYMENTS) times.push(await sleep(50).then(pay));
    times.sort((a, b) => a - b);
    const [p50, max] = [times[LONE_PAYMENTS / 2], times.at(-1)].map((ms) => ms.toFixed(2));
    console.log(`lone payments over 4 hops: p50 ${p50} ms, max ${max} ms`);
  }
  const cpu = () => line[2].children.reduce((sum, each) => sum + liveCpuMicros(each), 0);
  const before = cpu();
  await sleep(REST_MS);
  console.log(`a node and its mirrors at rest: ${((cpu() - before) / REST_MS / 10).toFixed(3)}% of a core`);
}

/** Makes ten million payments at one node, which takes minutes and some 20 GB, and then reads pages of them. */
async function history(mesh) {
  const node = await mesh.addNode("solo", [await mesh.addHub(USD)]);
  const sender = await node.openAccount("sender", { method: USD }, "1000000");
  const { address } = await node.openAccount("receiver", { method: USD });
  const options = { url: node.url, token: sender.token, account: sender.name, to: address };
  const [common, since] = [{ processes: node.children, options }, Date.now()];
  let made = 0;
  while (made < LONG_HISTORY) made += (await run({ ...common, kind: "batch" }, 4096)).done;
  console.log(`${made} payments in ${(Date.now() - since) / 1000} s`);
  await compare([{ ...common, label: "pages of a long history", kind: "history", inFlight: [1] }]);
}

const chosen = process.argv.length > 2 ? process.argv.slice(2) : ["btp", "api", "idle"];
for (const [name, part] of Object.entries({ btp: packets, api, idle, history })) {
  if (!chosen.includes(name)) continue;
  const mesh = new Mesh({ binary: built("tallow"), mirrors: true });
  await part(mesh).finally(() => mesh.stop());
}
