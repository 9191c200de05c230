// A node's own STREAM receiver and sender, against outside ones, with SPSP and payment pointers.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import * as clients from "./support/clients.js";
import { assertConverted, KES, KES_PER_USD, Mesh, USD, units } from "./support/mesh.js";
import { eventually, freePorts, HOST, kill } from "./support/processes.js";

const { child, childUrl, overBtp, statelessReceiver, streamServer } = clients;

const mesh = new Mesh();
after(() => mesh.stop());
const { west, east } = await mesh.corridor("private_pointers = true", 'pointer_account = "shop"');

let opened = 0;
const dollars = (balance) =>
  west.openAccount(`payer${opened++}`, { method: USD, largest_packet: "10" }, balance);
const shillings = (terms) =>
  east.openAccount(`payee${opened++}`, { method: KES, largest_packet: "1000", ...terms });

async function query(url) {
  const response = await fetch(url, { headers: { accept: "application/json, application/spsp4+json" } });
  assert.equal(response.headers.get("content-type"), "application/spsp4+json");
  const { destination_account, shared_secret } = await response.json();
  return { destinationAccount: destination_account, sharedSecret: Buffer.from(shared_secret, "base64") };
}

/** An SPSP server in front of an outside receiver. */
async function pointerTo(t, receiver) {
  const server = createServer((_, response) => {
    const { destinationAccount, sharedSecret } = receiver.credentials();
    const body = { destination_account: destinationAccount, shared_secret: sharedSecret.toString("base64") };
    response.writeHead(200, { connection: "close" }).end(JSON.stringify(body));
  });
  await once(server.listen(0, HOST), "listening");
  t.after(() => server.close());
  return { server, to: `http://${HOST}:${server.address().port}/receiver` };
}

function direct(receiver) {
  const { destinationAccount, sharedSecret } = receiver.credentials();
  return { to: destinationAccount, shared_secret: sharedSecret.toString("base64") };
}

const send = (payer, order) =>
  payer.call("POST", "/payments", { key: randomUUID(), mode: "streamed", ...order });

for (const [sender, pay] of [
  ["ilp-protocol-stream", clients.stream],
  ["@interledger/pay", clients.pay],
]) {
  test(`${sender} pays an account's payment pointer, and the history shows it`, async (t) => {
    const [payer, payee] = [await dollars("50"), await shillings({ interledger: { spsp: true } })];
    const credentials = await query(`${east.url}/pay/${payee.name}`);

    const delivered = await pay(await overBtp(t, payer.btp), credentials, units("50"));

    assertConverted(delivered, units("50") * KES_PER_USD);
    assert.deepEqual([await payer.balance(), await payee.balance()], [0n, delivered]);
    await eventually(async () => {
      const { entries } = await payee.call("GET", "/history");
      assert.deepEqual(
        entries.map(({ received }) => units(received.delivered)),
        [delivered],
      );
    });
  });
}

test("ilp-protocol-stream receives through a window that opens late, and in steps", async (t) => {
  const [payer, payee] = [await dollars("50"), await shillings()];
  const server = await clients.Stream.createServer({ plugin: await overBtp(t, payee.btp) });
  let received = 0n;
  server.on("connection", (connection) => {
    connection.on("stream", (stream) => {
      setTimeout(() => stream.setReceiveMax(String(units("500"))), 500);
      setTimeout(() => stream.setReceiveMax(Infinity), 1500);
      stream.on("money", (amount) => (received += BigInt(amount)));
    });
  });

  const payment = await send(payer, { ...direct({ credentials: () => server.generateAddressAndSecret() }), amount: "8" });

  assert.deepEqual([payment.state, payment.sent, units(payment.delivered)], ["complete", "8.00", received]);
  assertConverted(received, units("8") * KES_PER_USD);
});

test("only an account that asks for it has a public pointer", async () => {
  const shop = await west.openAccount("shop", { method: USD, interledger: { spsp: true } });
  assert.ok((await query(`${west.url}/.well-known/pay`)).destinationAccount.startsWith(`${shop.address}.`));

  const quiet = await shillings();
  for (const path of [`/pay/${quiet.name}`, "/pay/nobody", "/.well-known/pay"]) {
    assert.equal((await fetch(east.url + path)).status, 404, path);
  }
  assert.ok((await quiet.call("POST", "/spsp")).destination_account.startsWith(`${quiet.address}.`));
});

for (const [name, receive] of [
  ["ilp-protocol-stream", streamServer],
  ["@interledger/stream-receiver", statelessReceiver],
]) {
  test(`an account pays the pointer of ${name}, once for each key`, async (t) => {
    const payer = await dollars("100");
    const receiver = await receive(await overBtp(t, (await shillings()).btp));
    const { server, to } = await pointerTo(t, receiver);

    const payment = await send(payer, { key: "once", to, amount: "50" });
    server.close();

    assert.deepEqual(await send(payer, { key: "once", to, amount: "50" }), payment);
    assert.deepEqual([payment.state, payment.outside_asset], ["complete", "KES"]);
    assertConverted(receiver.received, units("50") * KES_PER_USD);
    assert.deepEqual([units(payment.delivered), await payer.balance()], [receiver.received, units("50")]);
  });
}

test("an account pays another node's pointer, and its own node's", async () => {
  const payer = await dollars("20");
  const near = await west.openAccount("near", { method: USD, interledger: { spsp: true } });
  const far = await shillings({ interledger: { spsp: true } });
  for (const [node, payee] of [
    [west, near],
    [east, far],
  ]) {
    const payment = await send(payer, { to: `${node.url}/pay/${payee.name}`, amount: "10", packet: "3" });
    assert.deepEqual([payment.state, payment.packets], ["complete", 4]);
    assert.equal(await payee.balance(), units(payment.delivered));
  }
});

test("an account pays through a connector to a receiver that counts in cents", async (t) => {
  const [gateway, port] = [
    await shillings({ interledger: { accept_routes: ["g.zeta"] } }),
    await freePorts(),
  ];
  const connector = await clients.connector("g.zeta", "KES", {
    tallow: { relation: "peer", plugin: "ilp-plugin-btp", options: { server: gateway.btp } },
    shop: { ...child(port), assetScale: 2, maxPacketAmount: "100000" },
  });
  t.after(() => kill(connector));
  await west.call("PUT", "/v1/routes/g.zeta", { node: { id: east.id, method: KES } });
  await eventually(async () => assert.ok((await east.call("GET", "/v1/settings")).routes["g.zeta"]));
  const receiver = await statelessReceiver(await overBtp(t, childUrl(port)));

  const payment = await send(await dollars("30"), { ...direct(receiver), amount: "30", minimum: "3700" });

  assert.equal(payment.state, "complete");
  assert.equal(units(payment.delivered), receiver.received * units("0.01"));
  assertConverted(units(payment.delivered), units("30") * KES_PER_USD);
});

test("a minimum that the receiver's asset puts out of reach, or that is missing, costs nothing", async (t) => {
  const payer = await dollars("10");
  const receiver = await statelessReceiver(await overBtp(t, (await shillings()).btp), {
    code: "EUR",
    scale: 9,
  });

  const unquoted = await send(payer, { ...direct(receiver), amount: "5" });
  assert.equal(unquoted.state, "failed");
  assert.match(unquoted.failure.message, /EUR.*give a minimum/);
  const short = await send(payer, { ...direct(receiver), amount: "5", minimum: "626" });
  assert.deepEqual([short.state, short.failure.code], ["failed", "F04"]);
  await assert.rejects(send(payer, { ...direct(receiver), amount: "5", mode: "whole" }), /cannot take a payment whole/);
  assert.deepEqual([receiver.received, await payer.balance()], [0n, units("10")]);
});

test("a receiver that takes only part leaves an exact account", async (t) => {
  const payer = await dollars("50");
  const receiver = await streamServer(await overBtp(t, (await shillings()).btp), String(units("2000")));

  const payment = await send(payer, { ...direct(receiver), amount: "50" });

  assert.deepEqual([payment.state, payment.failure.code], ["partial", "F07"]);
  assert.equal(units(payment.delivered), receiver.received);
  assert.ok(receiver.received > units("1990"));
  assert.equal(await payer.balance(), units("50") - units(payment.sent));
});

test("a payment carries on after its node is killed, and nothing is paid twice", async (t) => {
  const payer = await dollars("100");
  const receiver = await streamServer(await overBtp(t, (await shillings()).btp));
  const order = {
    ...direct(receiver),
    key: "long",
    mode: "streamed",
    amount: "100",
    packet: "0.2",
    timeout_s: 90,
  };
  await payer.call("POST", "/payments?wait_s=0", order);
  await eventually(() => assert.ok(receiver.received > 0n));

  await west.stop();
  assert.ok(receiver.received < units("90") * KES_PER_USD, "the payment was under way");
  await west.start();

  const payment = await payer.call("POST", "/payments?wait_s=90", order);
  assert.deepEqual([payment.state, payment.packets], ["complete", 500]);
  assert.deepEqual([units(payment.delivered), await payer.balance()], [receiver.received, 0n]);
});

test("by default a pointer cannot lead to the node's own machine", async (t) => {
  const payer = await east.openAccount("curious", { method: KES }, "10");
  const { server, to } = await pointerTo(t, {});
  let connections = 0;
  server.on("connection", () => connections++);
  const { port } = server.address();

  for (const [pointer, cause] of [
    [to, /https/],
    [`https://${HOST}:${port}`, /not on the public/],
    [`https://localhost:${port}`, /not on the public/],
    [`$localhost:${port}`, /no user, port/],
  ]) {
    await assert.rejects(send(payer, { to: pointer, amount: "1" }), cause);
  }
  assert.equal(connections, 0);
});

for (const [what, terms] of [
  ["fee", { share_ppm: 1000, credit_to: "main" }],
  ["freeze", { frozen: true }],
]) {
  test(`the ilp-protocol-stream server of an account with a ${what} receives a whole stream`, async (t) => {
    const [payer, shop] = [await dollars("50"), await shillings({ largest_packet: "100" })];
    await east.call("PUT", `/v1/accounts/${shop.name}/${what}`, terms);
    // The server's own probes race with the sender's money, and one that is a little slow always loses.
    const plugin = await overBtp(t, shop.btp);
    const sendData = plugin.sendData.bind(plugin);
    plugin.sendData = (packet) => sleep(300).then(() => sendData(packet));
    const server = await streamServer(plugin);
    await clients.stream(await overBtp(t, payer.btp), server.credentials(), units("50"));
  });
}
