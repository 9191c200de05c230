// ilp-plugin-http and @interledger/pay, across three nodes and a conversion.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { overBtp, overHttp, pay, sendPrepare, statelessReceiver } from "./support/clients.js";
import { assertConverted, KES, KES_PER_USD, Mesh, USD, units } from "./support/mesh.js";
import { freePorts, HOST } from "./support/processes.js";

const mesh = new Mesh();
after(() => mesh.stop());
const { west, east } = await mesh.corridor();

async function openHttpAccount(node, name, terms, balance) {
  const listener = { port: await freePorts(), token: `token-of-${name}` };
  const interledger = { url: `http://${HOST}:${listener.port}`, token: listener.token };
  return [listener, await node.openAccount(name, { ...terms, interledger }, balance)];
}

test("a payment enters and leaves the mesh over HTTP", async (t) => {
  const [atAlice, alice] = await openHttpAccount(west, "alice", { method: USD, largest_packet: "10" }, "500");
  const [atBob, bob] = await openHttpAccount(east, "bob", { method: KES });
  const receiver = await statelessReceiver(await overHttp(t, atBob, bob));

  const delivered = await pay(await overHttp(t, atAlice, alice), receiver.credentials(), units("120"));

  assertConverted(delivered, units("120") * KES_PER_USD);
  assert.deepEqual([receiver.received, await bob.balance()], [delivered, delivered]);
  assert.equal(await alice.balance(), units("380"));
});

test("a receiver that is down, or refuses the node's token, gives a temporary error", async (t) => {
  const carol = await west.openAccount("carol", { method: USD }, "1");
  const [atDave, dave] = await openHttpAccount(west, "dave", { method: USD });
  const plugin = await overBtp(t, carol.btp);

  assert.equal((await sendPrepare(plugin, { destination: dave.address })).code, "T01");
  await overHttp(t, { ...atDave, token: "another" }, dave);
  assert.equal((await sendPrepare(plugin, { destination: dave.address })).code, "T01");
  assert.equal(await carol.balance(), units("1"));
});

test("the settings hide the token that the node sends, and sending them back keeps it", async (t) => {
  const [listener, erin] = await openHttpAccount(west, "erin", { method: USD });
  const { interledger } = (await west.call("GET", "/v1/settings")).accounts.erin;
  assert.ok(interledger.url && !JSON.stringify(interledger).includes(listener.token));

  await west.call("PUT", "/v1/accounts/erin", { method: USD, interledger });
  const plugin = await overHttp(t, listener, erin);
  await statelessReceiver(plugin);
  const { code } = await sendPrepare(plugin, { destination: `${erin.address}.unknown`, amount: "0" });
  assert.equal(code, "F06", "the packet reached the receiver");
});
