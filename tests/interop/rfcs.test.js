// What the RFCs ask of SPSP, BTP and ILP over HTTP, beyond what the npm packages happen to use.

import assert from "node:assert/strict";
import { createHash, randomBytes, randomUUID } from "node:crypto";
import { once } from "node:events";
import { buffer } from "node:stream/consumers";
import { after, test } from "node:test";
import * as clients from "./support/clients.js";
import { Mesh, USD, units } from "./support/mesh.js";
import { eventually } from "./support/processes.js";

const { overBtp, Packet, sendPrepare, serve } = clients;

const mesh = new Mesh();
after(() => mesh.stop());
const node = await mesh.addNode("node", [await mesh.addHub(USD)], "private_pointers = true");

let opened = 0;
/**
 * @param {string} [balance]
 * @param {object} [terms]
 */
const account = (balance, terms) =>
  node.openAccount(`account${opened++}`, { method: USD, ...terms }, balance);
const shop = () => account(undefined, { interledger: { spsp: true } });

/** @param {{call: Function}} payee */
async function receipts(payee) {
  const { entries } = await payee.call("GET", "/history");
  return entries.map(({ received }) => [received.delivered, received.closed]);
}

for (const [sender, pay] of Object.entries({ "ilp-protocol-stream": clients.stream, pay: clients.pay })) {
  test(`${sender} pays twice with the same details from an account that holds less than a packet`, async (t) => {
    const payee = await shop();
    const { destination_account, shared_secret } = await payee.call("POST", "/spsp");
    const details = {
      destinationAccount: destination_account,
      sharedSecret: Buffer.from(shared_secret, "base64"),
    };

    for (const [amount, terms] of [["10"], ["20", { largest_packet: "5000" }]]) {
      await pay(await overBtp(t, (await account("50", terms)).btp), details, units(amount));
    }

    await eventually(async () => {
      assert.deepEqual(await receipts(payee), [
        ["20.00", true],
        ["10.00", true],
      ]);
    });
  });
}

test("a pointer's redirects are followed and shown, up to five", async (t) => {
  const [payer, payee] = [await account("10"), await shop()];
  const end = `${node.url}/pay/${payee.name}`;
  const url = await serve(t, (request, response) => {
    const left = Number(request.url.slice(1));
    response
      .writeHead([302, 301, 307, 308, 303][left % 5], { location: left > 1 ? `/${left - 1}` : end })
      .end();
  });
  /** @param {string} to */
  const pay = (to) =>
    payer.call("POST", "/payments", { key: randomUUID(), mode: "streamed", amount: "1", to });

  assert.equal((await pay(`${url}/5`)).state, "complete");
  await eventually(async () => assert.deepEqual(await receipts(payee), [["1.00", true]]));
  await assert.rejects(pay(`${url}/6`), /more than 5/);
  const shown = await payer.call("POST", "/pointers", { pointer: `${url}/2` });
  assert.deepEqual(shown.urls, [`${url}/2`, `${url}/1`, end]);
  assert.ok(shown.destination_account.startsWith(payee.address));
});

test("a public pointer can be asked from a web page, and a missing one says so in SPSP's words", async () => {
  const { name } = await shop();
  for (const [method, path] of [
    ["GET", name],
    ["OPTIONS", name],
    ["GET", "nobody"],
  ]) {
    const { headers } = await fetch(`${node.url}/pay/${path}`, { method });
    const allowed = ["origin", "headers"].map((what) => headers.get(`access-control-allow-${what}`));
    assert.deepEqual(allowed, ["*", "web-monetization-id"]);
  }
  assert.match((await fetch(`${node.url}/pay/${name}`)).headers.get("cache-control"), /no-cache/);
  const missing = await fetch(`${node.url}/pay/no%20name`);
  assert.deepEqual(
    [missing.status, missing.headers.get("content-type"), (await missing.json()).id],
    [404, "application/spsp4+json", "InvalidReceiverError"],
  );
});

test("only a BTP message's first sub-protocol is acted on, and no name may repeat", async (t) => {
  const plugin = await overBtp(t, (await account()).btp);
  /** @param {string[]} names */
  const call = (names) => {
    const protocolData = names.map((protocolName) => ({
      protocolName,
      contentType: 0,
      data: Buffer.from("junk"),
    }));
    return plugin._call("", { type: 6, requestId: randomBytes(4).readUInt32BE(), data: { protocolData } });
  };
  await call(["ilp", "note"]);
  await assert.rejects(call(["note", "ilp"]), /NotAcceptedError/);
  await assert.rejects(call(["ilp", "ilp"]), /NotAcceptedError/);
});

const fulfillment = randomBytes(32);
const executionCondition = createHash("sha256").update(fulfillment).digest();

/**
 * @param {{ilp: string, token: string}} from
 * @param {Record<string, string>} headers
 * @param {Buffer} body
 */
async function post({ ilp, token }, headers, body) {
  const response = await fetch(ilp, {
    method: "POST",
    headers: { authorization: `Bearer ${token}`, ...headers },
    body,
  });
  return response.status;
}

test("ILP over HTTP takes the callback form in both directions", async (t) => {
  const requests = new EventTarget();
  const statuses = { "/prepare": [202], "/reply": [503, 200] };
  const url = await serve(t, async (request, response) => {
    const detail = { headers: request.headers, body: await buffer(request) };
    response.writeHead(statuses[request.url].shift()).end();
    if (statuses[request.url].length === 0) requests.dispatchEvent(new CustomEvent(request.url, { detail }));
  });
  const terms = { interledger: { url: `${url}/prepare`, token: "token-of-the-peer" } };
  const [payer, payee] = [await account("1", terms), await account(undefined, terms)];
  const [prepared, replied] = [once(requests, "/prepare"), once(requests, "/reply")];
  const [data, expiresAt, id] = [Buffer.alloc(0), new Date(Date.now() + 30_000), randomUUID()];
  const prepare = Packet.serializeIlpPrepare({
    amount: "7",
    destination: payee.address,
    executionCondition,
    expiresAt,
    data,
  });
  const fulfill = Packet.serializeIlpFulfill({ fulfillment, data });

  assert.equal(await post(payer, { "request-id": id, "callback-url": `${node.url}/health` }, prepare), 400);
  assert.equal(await post(payer, { "request-id": id, "callback-url": `${url}/reply` }, prepare), 202);
  const asked = { "request-id": (await prepared)[0].detail.headers["request-id"] };
  assert.equal(await post(payer, asked, fulfill), 400, "it is another account's request");
  assert.deepEqual([await post(payee, asked, fulfill), await post(payee, asked, fulfill)], [200, 400]);

  const [{ detail }] = await replied;
  assert.deepEqual([detail.headers["request-id"], detail.body], [id, fulfill]);
  assert.equal(await payee.balance(), 7n);
});

test("an HTTP error becomes the Reject that says whether the packet may have been taken", async (t) => {
  let status = 0;
  const url = await serve(t, (_, response) => response.writeHead(status).end());
  const payee = await account(undefined, { interledger: { url } });
  const plugin = await overBtp(t, (await account("1")).btp);
  for (const [given, code] of [
    [500, "T00"],
    [200, "T00"],
    [429, "T02"],
    [404, "T01"],
  ]) {
    status = given;
    assert.equal((await sendPrepare(plugin, { destination: payee.address })).code, code);
  }
});
