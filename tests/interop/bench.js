// Times each of a node's interfaces, and BTP beside ilp-connector in the same run.
//
//   cargo build --release --bin tallow --example load
//   node tests/interop/bench.js [btp] [api]
//
// The nodes sync to disk and to two mirrors each. ilp-connector keeps its balances in memory.

import { execFile } from "node:child_process";
import { readFileSync } from "node:fs";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { CHILD_SECRET, child, childUrl, connector } from "./support/clients.js";
import { KES, Mesh, USD } from "./support/mesh.js";
import { freePorts, kill } from "./support/processes.js";

const built = (name) => fileURLToPath(new URL(`../../target/release/${name}`, import.meta.url));
const SECONDS = Number(process.env.BENCH_SECONDS ?? 3);
const RUNS = Number(process.env.BENCH_RUNS ?? 3);
const MICROS_PER_TICK = 10_000;

function cpuMicros({ pid }) {
  const [user, system] = readFileSync(`/proc/${pid}/stat`, "utf8").split(" ").slice(13, 15);
  return (Number(user) + Number(system)) * MICROS_PER_TICK;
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

const chosen = process.argv.slice(2);
for (const [name, part] of Object.entries({ btp: packets, api })) {
  if (chosen.length > 0 && !chosen.includes(name)) continue;
  const mesh = new Mesh({ binary: built("tallow"), mirrors: true });
  await part(mesh).finally(() => mesh.stop());
}
