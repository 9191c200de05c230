// Times each of a node's interfaces at a small and a large size, and BTP beside ilp-connector in the same run.
//
//   cargo build --release --bin tallow --example load
//   node tests/interop/bench.js [btp] [api] [files] [reading] [webhooks] [open-payments] [idle] [history]
//
// TALLOW names another program than that build. With TALLOW_PREVIOUS, a second one takes turns with it.
// On a machine that is busy with other work, set BENCH_UNPACED, or nodes space their rounds out.
// The nodes sync to disk and to two mirrors each. ilp-connector keeps its balances in memory.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { randomUUID } from "node:crypto";
import { EventEmitter, once } from "node:events";
import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { json } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { CHILD_SECRET, child, childUrl, connector } from "./support/clients.js";
import { KES, Mesh, USD } from "./support/mesh.js";
import { eventually, freePorts, HOST, kill } from "./support/processes.js";

/**
 * @typedef {{done: number, failed: number, per_s: number, p50_ms: number, p99_ms: number}} Result
 * @typedef {{label: string, sizes: number[], processes: {pid: number}[], measure: (size: number) => Promise<Result>}} Case
 */

const built = (name) => fileURLToPath(new URL(`../../target/release/${name}`, import.meta.url));
const PROGRAMS = { previous: process.env.TALLOW_PREVIOUS, current: process.env.TALLOW ?? built("tallow") };
const SECONDS = Number(process.env.BENCH_SECONDS ?? 3);
const RUNS = Number(process.env.BENCH_RUNS ?? 3);
const MICROS_PER_TICK = 10_000;
const LONE_EVERY_MS = 50;
const INVOICE_EVERY_MS = 25;
const HISTORY = 300_000;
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

const execute = async (...command) => (await promisify(execFile)(...command, { maxBuffer: Infinity })).stdout;

/** The `load` example, with the size as its number in flight. @returns {Case["measure"]} */
const load = (kind, options) => async (inFlight) => {
  const flags = Object.entries({ ...options, "in-flight": inFlight, seconds: SECONDS });
  return JSON.parse(await execute(built("examples/load"), [kind, ...flags.map(([name, it]) => `--${name}=${it}`)]));
};

/**
 * Times `act` again and again, each time after an untimed `prepare`.
 * @param {(size: number, prepared: any) => Promise<number>} act Gives how many things it has done.
 * @returns {Case["measure"]}
 */
const inTurn = (act, prepare) => async (size) => {
  const [times, end] = [[], performance.now() + SECONDS * 1000];
  let done = 0;
  while (performance.now() < end) {
    const [prepared, since] = [await prepare?.(size), performance.now()];
    done += await act(size, prepared);
    times.push(performance.now() - since);
  }
  const at = (share) => Number(times.toSorted((a, b) => a - b)[Math.floor(times.length * share)].toFixed(2));
  const per_s = Math.round((done * 1000) / times.reduce((sum, each) => sum + each));
  return { done, failed: 0, per_s, p50_ms: at(0.5), p99_ms: at(0.99) };
};

/** Runs the cases in turn, again and again, so that a noisy moment does not fall on one alone. */
async function compare(cases) {
  const rows = cases.flatMap((each) => each.sizes.map((size) => ({ ...each, size, runs: [] })));
  rows.sort((a, b) => a.label.localeCompare(b.label) || a.size - b.size);
  for (let round = 0; round < RUNS; round++) {
    for (const { processes, measure, size, runs } of rows) {
      const cpu = () => processes.reduce((sum, each) => sum + cpuMicros(each), 0);
      const [before, result] = [cpu(), await measure(size)];
      runs.push({ ...result, cpu_us: Number(((cpu() - before) / result.done).toPrecision(3)) });
    }
  }
  for (const { label, size, program, runs } of rows) {
    const { p50_ms, p99_ms, cpu_us } = runs.toSorted((a, b) => a.per_s - b.per_s)[Math.floor(RUNS / 2)];
    const rates = runs.map(({ per_s }) => per_s.toLocaleString("en")).join(" / ");
    const failed = runs.reduce((sum, each) => sum + each.failed, 0);
    console.log(`| ${[label, size, program, rates, p50_ms, p99_ms, cpu_us, failed].join(" | ")} |`);
  }
}

/** A customer of `node`, and what it needs to pay one of `other`. */
async function customers(node, other = node, method = USD) {
  const sender = await node.openAccount("sender", { method: USD }, "1000000");
  const receiver = await other.openAccount("receiver", { method, interledger: { spsp: true } });
  const options = { url: node.url, token: sender.token, account: sender.name, to: receiver.address };
  const pay = async (order) => {
    const payment = { key: randomUUID(), to: receiver.address, amount: "1", ...order };
    assert.equal((await sender.call("POST", "/payments", payment)).state, "complete");
    return 1;
  };
  return { sender, receiver, options, pay };
}

const solo = async (mesh) => mesh.addNode("solo", [await mesh.addHub(USD)]);

/** @returns {Promise<Case[]>} */
async function btp(mesh) {
  const node = await solo(mesh);
  const { sender, receiver } = await customers(node);
  const [own, processes] = [{ token: sender.token, to: receiver.address, receiver: webSocket(receiver.btp) }, node.children];
  return [
    { label: "BTP, in flight", sizes: [1, 256, 8192], processes, measure: load("btp", { ...own, url: withoutToken(sender.btp) }) },
    { label: "ILP over HTTP, in flight", sizes: [1, 2048], processes, measure: load("ilp-over-http", { ...own, url: sender.ilp }) },
  ];
}

/** @returns {Promise<Case>} */
async function rival() {
  const ports = [await freePorts(), await freePorts()];
  const running = await connector("g.rival", "USD", { sender: child(ports[0]), receiver: child(ports[1]) });
  const [url, receiver] = [withoutToken(childUrl(ports[0])), webSocket(childUrl(ports[1]))];
  const measure = load("btp", { url, token: CHILD_SECRET, to: "g.rival.receiver", receiver });
  return { label: "BTP, in flight", program: "ilp-connector", sizes: [1, 256], processes: [running], measure };
}

/** @returns {Promise<Case[]>} */
async function api(mesh) {
  const { west, east } = await mesh.corridor();
  const [{ options }, processes] = [await customers(west, east, KES), west.children];
  return [
    { label: "Payments singly, in flight", sizes: [1, 512], processes, measure: load("payments", options) },
    { label: "Payments in a batch, in flight", sizes: [1, 2048], processes, measure: load("batch", options) },
    { label: "Quotes, in flight", sizes: [1, 64], processes, measure: load("quotes", options) },
  ];
}

/** @returns {Promise<Case[]>} */
async function files(mesh) {
  const { west, east } = await mesh.corridor();
  const [{ receiver }, file] = [await customers(west, east, KES), join(mesh.folder, "wages.csv")];
  const row = (_, number) => `${number},${receiver.address},0.0${1 + (number % 7)} USD\n`;
  const write = (length) => writeFileSync(file, `key,to,amount\n${Array.from({ length }, row).join("")}`);
  const words = () => ["pay", "--file", file, "--key", randomUUID(), "--account", "sender", "--config", west.config];
  const pay = (rows) => execute(mesh.binary, words()).then(() => rows);
  return [{ label: "Files, rows", sizes: [30, 70_000], processes: west.children, measure: inTurn(pay, write) }];
}

/** Makes so many payments at one node, and then reads them. @returns {Promise<Case[]>} */
async function reading(mesh, payments = HISTORY) {
  const node = await solo(mesh);
  const [{ sender, options, pay }, processes] = [await customers(node), node.children];
  await pay({ memo: "needle" });
  let made = 0;
  while (made < payments) made += (await load("batch", options)(4096)).done;
  await pay({ memo: "thread" });
  /** Reads pages until `wanted` of their `field` have come. */
  const read = async (path, field, wanted) => {
    let [found, before] = [0, ""];
    while (found < wanted) {
      const page = await sender.call("GET", `${path}limit=${Math.min(wanted, 1000)}${before}`);
      [found, before] = [found + page[field].length, `&before=${page.next}`];
    }
    return found;
  };
  const search = (depth) =>
    read(`/history?search=${depth > 1 ? "needle" : "thread"}&`, "entries", 1).then(() => (depth > 1 ? made : 1));
  return [
    { label: "Pages of history, in flight", sizes: [1], processes, measure: load("history", options) },
    { label: "Searches, entries back", sizes: [1, payments], processes, measure: inTurn(search) },
    { label: "Statements, lines", sizes: [20, 50_000], processes, measure: inTurn((lines) => read("/statement?", "lines", lines)) },
  ];
}

/** One event from its payment's order, or a backlog from when its receiver goes on. @returns {Promise<Case[]>} */
async function webhooks(mesh) {
  const heard = new EventEmitter();
  let [awaited, held] = [0, Promise.resolve()];
  const server = createServer(async (request, response) => {
    const { events } = await held.then(() => json(request));
    awaited -= events.filter(({ type }) => type.startsWith("payment")).length;
    if (awaited === 0) heard.emit("all");
    response.end();
  });
  await once(server.listen(0, HOST).unref(), "listening");
  const url = `http://${HOST}:${server.address().port}`;
  mesh.tables = `[webhooks.bench]\nurl = "${url}"\nsecret = "${randomUUID()}"\naccount = "sender"`;
  const node = await solo(mesh);
  const { sender, receiver, pay } = await customers(node);

  const pileUp = async (length) => {
    if ((awaited = length) === 1) return sleep(LONE_EVERY_MS);
    held = once(heard, "go");
    const line = () => JSON.stringify({ key: randomUUID(), to: receiver.address, amount: "0.01" });
    const [body, headers] = [Array.from({ length }, line).join("\n"), { authorization: `Bearer ${sender.token}` }];
    await (await fetch(`${node.url}/v1/accounts/sender/batches`, { method: "POST", headers, body })).text();
  };
  const deliver = (events) => Promise.all([once(heard, "all"), heard.emit("go") || pay()]).then(() => events);
  return [{ label: "Webhooks, events", sizes: [1, 20_000], processes: node.children, measure: inTurn(deliver, pileUp) }];
}

/** One node pays another's invoices by their URLs. @returns {Promise<Case[]>} */
async function openPayments(mesh) {
  const { west, east } = await mesh.corridor("private_pointers = true");
  const { receiver, pay } = await customers(west, east, KES);
  const bill = () => receiver.call("POST", "/invoices", { key: randomUUID(), amount: "100" });
  // A node answers only 200 such requests a second from one address.
  const bills = (length) => sleep(length * INVOICE_EVERY_MS).then(() => Promise.all(Array.from({ length }, bill)));
  const payAll = (count, invoices) => Promise.all(invoices.map(({ url }) => pay({ to: url, mode: "auto" }))).then(() => count);
  const processes = [...west.children, ...east.children];
  return [{ label: "Open Payments, invoices", sizes: [1, 40], processes, measure: inTurn(payAll, bills) }];
}

/** Five nodes in a line: what they cost at rest, and a lone payment from end to end. @returns {Promise<Case[]>} */
async function idle(mesh) {
  const [hub, line] = [await mesh.addHub(USD), []];
  for (const name of "abcde") line.push(await mesh.addNode(name, [hub]));
  for (const [at, node] of line.slice(1).entries()) {
    await mesh.link(line[at], node, USD, { hold: "10000", cap: "5000", largest_packet: "100" });
  }
  const { pay } = await customers(line[0], line[4]);
  await eventually(pay);
  const cpu = () => line[2].children.reduce((sum, each) => sum + liveCpuMicros(each), 0);
  const before = await sleep(SECONDS * 1000).then(cpu);
  const share = ((await sleep(SECONDS * 1000).then(cpu)) - before) / SECONDS / 1e6;
  console.error(`${mesh.binary}: a node and its mirrors at rest take ${(share * 100).toFixed(3)}% of a core`);
  const measure = inTurn(
    () => pay(),
    () => sleep(LONE_EVERY_MS),
  );
  return [{ label: "A lone payment, hops", sizes: [4], processes: line.flatMap((node) => node.children), measure }];
}

// The last takes minutes and some 20 GB.
const PARTS = { btp, api, files, reading, webhooks, "open-payments": openPayments, idle, history: (mesh) => reading(mesh, LONG_HISTORY) };

console.log("| Interface | Size | Program | Each run, a second | p50, ms | p99, ms | CPU for each, µs | Failed |");
console.log("|---|---|---|---|---|---|---|---|");
for (const name of process.argv.length > 2 ? process.argv.slice(2) : Object.keys(PARTS).slice(0, -1)) {
  const [meshes, rivals, cases] = [[], name === "btp" ? [await rival()] : [], []];
  try {
    for (const [program, binary] of Object.entries(PROGRAMS).filter(([, path]) => path)) {
      meshes.push(new Mesh({ binary, mirrors: true, paced: !process.env.BENCH_UNPACED }));
      cases.push(...(await PARTS[name](meshes.at(-1))).map((each) => ({ ...each, program })));
    }
    await compare([...cases, ...rivals]);
  } finally {
    await Promise.all([...meshes.map((mesh) => mesh.stop()), ...rivals.flatMap((each) => each.processes.map(kill))]);
  }
}
