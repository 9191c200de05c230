// ilp-plugin-btp and ilp-protocol-stream, across three nodes and a conversion.

import assert from "node:assert/strict";
import { once } from "node:events";
import { after, test } from "node:test";
import {
  BtpPlugin,
  configOf,
  overBtp,
  Packet,
  sendPrepare,
  stream,
  streamServer,
} from "./support/clients.js";
import { assertConverted, KES, KES_PER_USD, Mesh, USD, units } from "./support/mesh.js";
import { eventually } from "./support/processes.js";

const CENT = units("0.01");

const mesh = new Mesh();
after(() => mesh.stop());
const { york, nairobi, west, maker, east } = await mesh.corridor();

/** What `payee` has earned from `payer`, by its own books. */
async function earned(payer, payee) {
  const { lanes } = (await payee.call("GET", "/v1/peers")).find(({ key }) => key === payer.key);
  return units(lanes[0].counters.earned);
}

/** Pays from one end of the corridor to the other, and follows the money to both hubs. */
async function remit(t, [fromHub, fromNode, sender], [toHub, toNode, receiver], amount) {
  const [sent, had] = [await sender.balance(), await receiver.balance()];
  const [paidIn, paidOut] = [await earned(fromNode, maker), await earned(maker, toNode)];
  const server = await streamServer(await overBtp(t, receiver.btp));

  const delivered = await stream(await overBtp(t, sender.btp), server.credentials(), amount);

  assert.equal(server.received, delivered);
  assert.equal(await sender.balance(), sent - amount);
  assert.equal(await receiver.balance(), had + delivered);
  // A hub moves whole cents.
  await eventually(() => {
    assert.equal(fromHub.captured(fromNode, maker) / CENT, (paidIn + amount) / CENT);
    assert.equal(toHub.captured(maker, toNode) / CENT, (paidOut + delivered) / CENT);
  });
  return delivered;
}

test("two clients pay each other, and the hubs' ledgers show it", async (t) => {
  const alice = [york, west, await west.openAccount("alice", { method: USD, largest_packet: "10" }, "500")];
  const bob = [nairobi, east, await east.openAccount("bob", { method: KES, largest_packet: "1000" })];

  assertConverted(await remit(t, alice, bob, units("250")), units("250") * KES_PER_USD);
  assertConverted(await remit(t, bob, alice, units("12500")), units("12500") / KES_PER_USD);
});

test("a client learns its address and asset", async (t) => {
  const carol = await east.openAccount("carol", { method: KES });
  const config = await configOf(await overBtp(t, carol.btp));
  assert.deepEqual(config, { clientAddress: carol.address, assetCode: "KES", assetScale: 9 });
});

test("a packet that cannot pass gets the code that clients act on, and costs nothing", async (t) => {
  const dave = await west.openAccount("dave", { method: USD, largest_packet: "10" }, "5");
  const erin = await west.openAccount("erin", { method: USD });
  const plugin = await overBtp(t, dave.btp);
  const send = (fields) => sendPrepare(plugin, { destination: erin.address, ...fields });

  const tooLarge = await send({ amount: String(units("11")) });
  assert.equal(tooLarge.code, "F08");
  assert.deepEqual(
    [tooLarge.data.readBigUInt64BE(0), tooLarge.data.readBigUInt64BE(8)],
    [units("11"), units("5")],
  );
  assert.equal((await send({ amount: String(units("6")) })).code, "T04");
  assert.equal((await send({ destination: "g.nowhere.someone" })).code, "F02");
  assert.equal((await send({ expiresAt: new Date(Date.now() - 1) })).code, "R02");
  assert.equal(Packet.deserializeIlpReply(await plugin.sendData(Buffer.from("junk"))).code, "F01");
  assert.equal((await send()).code, "T01", "the receiver is not connected");

  const receiver = await overBtp(t, erin.btp);
  assert.equal((await send()).code, "T00", "the receiver has no handler");
  const wrong = Packet.serializeIlpFulfill({ fulfillment: Buffer.alloc(32, 1), data: Buffer.alloc(0) });
  receiver.registerDataHandler(async () => wrong);
  assert.equal((await send()).code, "F05");

  assert.deepEqual([await dave.balance(), await erin.balance()], [units("5"), 0n]);
});

test("a connection needs its own account's token, and ends when that is replaced", async (t) => {
  const frank = await west.openAccount("frank", { method: USD });
  const grace = await west.openAccount("grace", { method: USD });
  for (const token of ["", "wrong", grace.token, west.token]) {
    const stranger = new BtpPlugin({ server: frank.btp.replace(frank.token, token) });
    await assert.rejects(stranger.connect());
    await stranger.disconnect();
  }

  const plugin = await overBtp(t, frank.btp);
  const closed = once(plugin, "disconnect");
  await west.call("PUT", "/v1/accounts/frank", { method: USD, token: "another-long-token" });
  const sent = await sendPrepare(await overBtp(t, grace.btp), { amount: "0", destination: frank.address });
  assert.match(sent.message, /not connected/, "the old token gets no more packets");
  await closed;
});

test("unreadable frames are ignored, and one that is too large closes only its own connection", async (t) => {
  const heidi = await west.openAccount("heidi", { method: USD });
  const [plugin, other] = [await overBtp(t, heidi.btp), await overBtp(t, heidi.btp)];
  const write = (bytes) => plugin._ws.send(bytes, () => {});

  const unaskedResponse = "01000000ff020100";
  for (const hex of ["", "06", "060000000188ffffffffffffffff", "630000000100", unaskedResponse]) {
    write(Buffer.from(hex, "hex"));
  }
  assert.equal((await configOf(plugin)).clientAddress, heidi.address);

  write(Buffer.alloc(70_000));
  await once(plugin, "disconnect");
  // The plugin throws if it is closed while it is dialling again.
  const redialled = once(plugin, "connect");
  assert.equal((await configOf(other)).clientAddress, heidi.address);
  await redialled;
});
