// Two ilp-connectors at the ends of a mesh: `acme` dials in over BTP, and `zeta` peers over HTTP.

import assert from "node:assert/strict";
import { createHash, randomBytes } from "node:crypto";
import { after, test } from "node:test";
import * as clients from "./support/clients.js";
import { assertConverted, KES, KES_PER_USD, Mesh, USD, units } from "./support/mesh.js";
import { eventually, freePorts, HOST, kill } from "./support/processes.js";

const { child, childUrl, connector, httpOptions, overBtp, Packet, pay, sendPrepare } = clients;

const mesh = new Mesh();
after(() => mesh.stop());
const { west, east } = await mesh.corridor();
const [acmePort, zetaPort, zetaHttpPort] = [await freePorts(), await freePorts(), await freePorts()];

const acme = await west.openAccount("acme", {
  method: USD,
  overdraft: "300",
  ceiling: "300",
  largest_packet: "10",
  interledger: { accept_routes: ["g.acme"], advertise_routes: ["g.tallow", "g.zeta"] },
});
const listener = { port: zetaHttpPort, token: "token-of-zeta" };
const zeta = await east.openAccount("zeta", {
  method: KES,
  overdraft: "40000",
  largest_packet: "1000",
  interledger: {
    url: `http://${HOST}:${listener.port}`,
    token: listener.token,
    accept_routes: ["g.zeta"],
    advertise_routes: ["g.tallow", "g.acme"],
  },
});
await west.call("PUT", "/v1/routes/g.zeta", { node: { id: east.id, method: KES } });
await east.call("PUT", "/v1/routes/g.acme", { node: { id: west.id, method: USD } });

const connectors = [
  await connector("g.acme", "USD", {
    tallow: { relation: "peer", plugin: "ilp-plugin-btp", options: { server: acme.btp } },
    shop: child(acmePort),
  }),
  await connector("g.zeta", "KES", {
    tallow: { relation: "peer", plugin: "ilp-plugin-http", options: httpOptions(listener, zeta) },
    shop: child(zetaPort),
  }),
];
after(() => Promise.all(connectors.map(kill)));

const routes = async (node) => (await node.call("GET", "/v1/settings")).routes;

test("the nodes and the connectors learn each other's routes by broadcast", async (t) => {
  await eventually(async () => {
    assert.deepEqual((await routes(west))["g.acme"], { account: "acme" });
    assert.deepEqual((await routes(east))["g.zeta"], { account: "zeta" });
  });
  for (const [port, absent] of [
    [acmePort, `g.tallow.${west.id}.USD.york.probe`],
    [zetaPort, `g.tallow.${east.id}.KES.nairobi.probe`],
  ]) {
    const plugin = await overBtp(t, childUrl(port));
    await eventually(async () => {
      const { code, triggeredBy } = await sendPrepare(plugin, { destination: absent });
      assert.ok(code === "T01" && absent.startsWith(triggeredBy), `${code} from ${triggeredBy}`);
    });
  }
});

test("a connector's customer pays into the mesh", async (t) => {
  const bob = await east.openAccount("bob", { method: KES });
  const receiver = await clients.streamServer(await overBtp(t, bob.btp));

  const delivered = await clients.stream(
    await overBtp(t, childUrl(acmePort)),
    receiver.credentials(),
    units("40"),
  );

  assertConverted(delivered, units("40") * KES_PER_USD);
  assert.deepEqual([await acme.balance(), await bob.balance()], [-units("40"), delivered]);
});

test("a node's customer pays out of the mesh", async (t) => {
  const alice = await west.openAccount("alice", { method: USD, largest_packet: "10" }, "40");
  const receiver = await clients.statelessReceiver(await overBtp(t, childUrl(zetaPort)));

  const delivered = await pay(await overBtp(t, alice.btp), receiver.credentials(), units("40"));

  assertConverted(delivered, units("40") * KES_PER_USD);
  assert.deepEqual(
    [receiver.received, await zeta.balance(), await alice.balance()],
    [delivered, delivered, 0n],
  );
});

test("one connector's customer pays the other's through the mesh", async (t) => {
  const [owedByAcme, owedToZeta] = [await acme.balance(), await zeta.balance()];
  const receiver = await clients.statelessReceiver(await overBtp(t, childUrl(acmePort)));

  const delivered = await pay(await overBtp(t, childUrl(zetaPort)), receiver.credentials(), units("2500"));

  assertConverted(delivered, units("2500") / KES_PER_USD);
  assert.equal(receiver.received, delivered);
  assert.deepEqual(
    [await acme.balance(), await zeta.balance()],
    [owedByAcme + delivered, owedToZeta - units("2500")],
  );
});

test("a connector cannot spend beyond its limit", async (t) => {
  const carol = await west.openAccount("carol", { method: USD });
  const sender = await overBtp(t, childUrl(acmePort));
  (await overBtp(t, carol.btp)).registerDataHandler(async (bytes) => {
    const { data } = Packet.deserializeIlpPrepare(bytes);
    return Packet.serializeIlpFulfill({ fulfillment: data, data });
  });
  const send = (data) => {
    const executionCondition = createHash("sha256").update(data).digest();
    return sendPrepare(sender, {
      destination: carol.address,
      amount: String(units("10")),
      executionCondition,
      data,
    });
  };

  const replies = await Promise.all(Array.from({ length: 50 }, () => send(randomBytes(32))));

  assert.deepEqual(new Set(replies.map(({ code }) => code ?? "fulfilled")), new Set(["fulfilled", "T04"]));
  const balance = await acme.balance();
  assert.ok(balance >= -units("300") && balance < -units("290"), String(balance));
});
