// Packets that are out when a connection breaks or a node is killed.

import assert from "node:assert/strict";
import { createHash, randomBytes } from "node:crypto";
import { once } from "node:events";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import * as clients from "./support/clients.js";
import { Mesh, USD, units } from "./support/mesh.js";
import { eventually } from "./support/processes.js";

const { holdFulfill, overBtp, Packet, sendPrepare, statelessReceiver, streamServer } = clients;

const mesh = new Mesh();
after(() => mesh.stop());
const hub = await mesh.addHub(USD);
const node = await mesh.addNode("node", [hub]);

let opened = 0;
/** @param {string} [balance] */
const account = (balance) => node.openAccount(`account${opened++}`, { method: USD }, balance);

/**
 * An order for 50.
 * @param {{credentials: () => {destinationAccount: string, sharedSecret: Buffer}}} receiver
 */
function orderFor(receiver) {
  const { destinationAccount: to, sharedSecret } = receiver.credentials();
  const details = { to, shared_secret: sharedSecret.toString("base64"), sole_payer: true };
  return { key: "key", ...details, mode: "streamed", amount: "50" };
}

/** @param {InstanceType<typeof clients.BtpPlugin>} plugin */
async function reconnect(plugin) {
  const redialled = once(plugin, "connect");
  plugin._ws._instance.terminate();
  await redialled;
}

test("a connector that replays its first Fulfill is not paid for it again", async (t) => {
  const [payer, connector] = [await account("150"), await account()];
  const plugin = await overBtp(t, connector.btp);
  const receiver = await statelessReceiver(plugin);
  const [receive, seen] = [plugin._dataHandler, new Map()];
  plugin._dataHandler = (bytes) => {
    const condition = Packet.deserializeIlpPrepare(bytes).executionCondition.toString("hex");
    if (!seen.has(condition)) seen.set(condition, receive(bytes));
    return seen.get(condition);
  };

  const order = orderFor(receiver);
  for (const key of ["one", "two", "three"]) {
    assert.equal((await payer.call("POST", "/payments", { ...order, key })).delivered, "50.00");
  }
  assert.equal(receiver.received, units("150"));
});

test("both ends may reconnect with a packet out, and it is answered and credited", async (t) => {
  const [payer, shop] = [await account("5"), await account()];
  const [from, to] = [await overBtp(t, payer.btp), await overBtp(t, shop.btp)];
  const fulfillment = randomBytes(32);
  to.registerDataHandler(async () => Packet.serializeIlpFulfill({ fulfillment, data: Buffer.alloc(0) }));
  const executionCondition = createHash("sha256").update(fulfillment).digest();
  const send = () => sendPrepare(from, { destination: shop.address, amount: "1000", executionCondition });

  const [held, first] = [holdFulfill(to), send()];
  const release = await held;
  await Promise.all([reconnect(from), reconnect(to)]);
  assert.deepEqual((await send()).fulfillment, fulfillment);
  release();

  assert.deepEqual((await first).fulfillment, fulfillment);
  assert.deepEqual([await payer.balance(), await shop.balance()], [units("5") - 2000n, 2000n]);
});

test("a client's packet is delivered once though the exit node is killed", async (t) => {
  const entry = await mesh.addNode("entry", [hub]);
  await mesh.link(entry, node, USD, { hold: "1000", cap: "500", largest_packet: "100" });
  const [payer, shop] = [await entry.openAccount("payer", { method: USD }, "5"), await account()];
  const [from, to] = [await overBtp(t, payer.btp), await overBtp(t, shop.btp)];
  const fulfillment = randomBytes(32);
  let delivered = 0;
  to.registerDataHandler(async () => {
    delivered++;
    return Packet.serializeIlpFulfill({ fulfillment, data: Buffer.alloc(0) });
  });
  const executionCondition = createHash("sha256").update(fulfillment).digest();
  const send = () => sendPrepare(from, { destination: shop.address, amount: "1000", executionCondition });
  await eventually(async () => assert.deepEqual((await send()).fulfillment, fulfillment));

  const [held, answer] = [holdFulfill(to), send()];
  const release = await held;
  // The entry node sends the packet again only once the client is back.
  entry.children.forEach((child) => child.kill("SIGSTOP"));
  await node.stop();
  await node.start();
  await eventually(() => assert.ok(to.isConnected()));
  release();
  entry.children.forEach((child) => child.kill("SIGCONT"));

  assert.deepEqual((await answer).fulfillment, fulfillment);
  assert.deepEqual([delivered, await shop.balance(), await payer.balance()], [2, 2000n, units("5") - 2000n]);
});

for (const [name, receive, settle] of [
  ["tells its total", streamServer, false],
  ["keeps no total", statelessReceiver, true],
]) {
  test(`a receiver that ${name} is not paid twice when the node is killed with its packet out`, async (t) => {
    const [payer, connector] = [await account("50"), await account()];
    const plugin = await overBtp(t, connector.btp);
    const receiver = await receive(plugin);
    const [held, order] = [holdFulfill(plugin), orderFor(receiver)];
    await payer.call("POST", "/payments?wait_s=0", order);
    await held;

    await node.stop();
    await node.start();
    await eventually(() => assert.ok(plugin.isConnected()));

    const payment = await payer.call("POST", "/payments", order);
    assert.equal(receiver.received, units("50"));
    assert.deepEqual(
      [payment.state, payment.in_doubt],
      settle ? ["abandoned", "50.00"] : ["complete", "0.00"],
    );
    if (settle) await node.call("POST", `/v1/accounts/${payer.name}/payments/key/abandon?doubt=charge`);
    assert.deepEqual(
      [receiver.received, await connector.balance(), await payer.balance()],
      [units("50"), units("50"), 0n],
    );
  });
}

/**
 * Each is given the first packet with money, and the receiver's own handler.
 * @type {[string, typeof streamServer | typeof statelessReceiver, string, (take: () => Promise<Buffer>) => Promise<Buffer>][]}
 */
const mishaps = [
  [
    "throws once it has the money",
    statelessReceiver,
    "abandoned",
    async (take) => {
      await take();
      throw new Error("the database is down");
    },
  ],
  [
    "crashes behind a connector",
    statelessReceiver,
    "abandoned",
    async (take) => {
      await take();
      return Packet.serializeIlpReject({ code: "F00", triggeredBy: "g.acme", message: "", data: Buffer.alloc(0) });
    },
  ],
  [
    "books a packet after its expiry",
    streamServer,
    "complete",
    async (take) => {
      await sleep(18_000);
      return take();
    },
  ],
];
for (const [name, receive, state, mishap] of mishaps) {
  test(`a receiver that ${name} is paid once`, async (t) => {
    const [payer, connector] = [await account("50"), await account()];
    const plugin = await overBtp(t, connector.btp);
    const receiver = await receive(plugin);
    const handle = plugin._dataHandler;
    let first;
    plugin._dataHandler = (bytes) => {
      if (Packet.deserializeIlpPrepare(bytes).amount === "0") return handle(bytes);
      plugin._dataHandler = handle;
      return (first = mishap(() => handle(bytes)));
    };

    const payment = await payer.call("POST", "/payments?wait_s=40", { ...orderFor(receiver), timeout_s: 40 });
    await Promise.allSettled([first]);
    assert.deepEqual([payment.state, receiver.received], [state, units("50")]);
  });
}
