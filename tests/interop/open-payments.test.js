// Open Payments: the official client and @interledger/pay against a node, and a node as the payer.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { generateKeyPairSync, randomUUID } from "node:crypto";
import { readdirSync, statSync } from "node:fs";
import { createRequire } from "node:module";
import { join } from "node:path";
import { json } from "node:stream/consumers";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { child, childUrl, connector, overBtp, Pay, Stream, serve, statelessReceiver } from "./support/clients.js";
import { assertConverted, KES, KES_PER_USD, Mesh, USD, units } from "./support/mesh.js";
import { eventually, freePorts, kill } from "./support/processes.js";

const require = createRequire(import.meta.url);
const OpenPayments = require("@interledger/open-payments");
const { generateJwk, validateSignature } = require("@interledger/http-signature-utils");

/** @typedef {import("node:test").TestContext} Test */
/** @typedef {import("@interledger/open-payments").IncomingPaymentWithPaymentMethods} IncomingPayment */
/** @typedef {Awaited<ReturnType<typeof west.openAccount>>} Account */

const mesh = new Mesh();
after(() => mesh.stop());
const { west, east, maker } = await mesh.corridor("private_pointers = true");
await Promise.all([west.stop(), east.stop()]);
west.configureApi(`public_url = "${west.url}"`);
east.configureApi("private_pointers = true");
await Promise.all([west.start(), east.start()]);

let opened = 0;
/** @param {string} balance */
const dollars = (balance) => west.openAccount(`payer${opened++}`, { method: USD, largest_packet: "2" }, balance);

async function shop() {
  const account = await east.openAccount(`shop${opened++}`, { method: KES, interledger: { spsp: true } });
  return { ...account, wallet: `${east.url}/pay/${account.name}` };
}

/** @param {string} amount */
const kes = (amount) => ({ value: String(units(amount)), assetCode: "KES", assetScale: 9 });

/**
 * The official client, with a wallet address of its own that serves its key.
 * @param {Test} t
 * @param {string[]} actions
 */
async function stranger(t, actions = ["create", "read", "read-all", "complete", "list"], node = east) {
  const { privateKey } = generateKeyPairSync("ed25519");
  const [jwk, fetches] = [generateJwk({ privateKey, keyId: "one" }), /** @type {string[]} */ ([])];
  const host = await serve(t, ({ url }, response) => {
    fetches.push(url);
    response.end(JSON.stringify({ keys: [jwk] }));
  });
  const options = { walletAddressUrl: `${host}/me`, privateKey, keyId: "one", useHttp: true, logLevel: "silent" };
  const client = await OpenPayments.createAuthenticatedClient(options);
  /** @param {object} [access] @param {object} [identity] */
  const ask = (access, identity) =>
    client.grant.request(
      { url: `${node.url}/auth` },
      { access_token: { access: [{ type: "incoming-payment", actions, ...access }] } },
      identity,
    );
  const grant = await ask({}, node === east ? undefined : { jwk });
  const accessToken = grant.access_token.value;
  return {
    client,
    jwk,
    fetches,
    grant,
    ask,
    /** @param {string} walletAddress @param {object} [fields] @returns {Promise<IncomingPayment>} */
    create: (walletAddress, fields, token = accessToken) =>
      client.incomingPayment.create({ url: node.url, accessToken: token }, { walletAddress, ...fields }),
    /** @param {string} url @returns {Promise<IncomingPayment>} */
    get: (url, token = accessToken) => client.incomingPayment.get({ url, accessToken: token }),
    /** @param {string} url */
    complete: (url) => client.incomingPayment.complete({ url, accessToken }),
  };
}

/**
 * Pays as Rafiki does: it closes the connection after the quote, and then pays on it.
 * @param {Test} t
 * @param {Account} payer
 * @param {IncomingPayment} incoming
 * @param {{amountToDeliver: bigint} | {amountToSend: bigint}} amount
 */
async function payOverStream(t, payer, { methods: [{ ilpAddress, sharedSecret }] }, amount) {
  const plugin = await overBtp(t, payer.btp);
  const destination = await Pay.setupPayment({
    plugin,
    destinationAddress: ilpAddress,
    sharedSecret: Buffer.from(sharedSecret, "base64"),
    destinationAsset: { code: "KES", scale: 9 },
  });
  const terms = { sourceAsset: { code: "USD", scale: 9 }, prices: { USD: 1, KES: 0.008 } };
  const quote = await Pay.startQuote({ plugin, destination, ...terms, ...amount });
  await Pay.closeConnection(plugin, destination);
  const result = await Pay.pay({ plugin, destination, quote });
  await Pay.closeConnection(plugin, destination);
  return result;
}

/** @param {Account} payer @param {object} order */
const send = (payer, order) => payer.call("POST", "/payments", { key: randomUUID(), mode: "auto", ...order });

/** @param {Account} account @returns {Promise<any[]>} */
const invoicesOf = async (account) =>
  (await account.call("GET", "/history")).entries.flatMap(({ invoice }) => invoice ?? []);

test("the official client and @interledger/pay pay an invoice in several packets, once", async (t) => {
  const [payer, payee, wallet] = [await dollars("50"), await shop(), await stranger(t)];
  const invoice = await payee.call("POST", "/invoices", { key: "order", amount: "1000", reference: "secret" });
  const { authServer } = await wallet.client.incomingPayment.getPublic({ url: invoice.url });
  const [incoming, again] = [await wallet.get(invoice.url), await wallet.get(invoice.url)];
  assert.deepEqual([authServer, incoming.incomingAmount], [`${east.url}/auth`, kes("1000")]);
  assert.doesNotMatch(JSON.stringify(incoming), /secret"|order/);
  assert.notEqual(incoming.methods[0].sharedSecret, again.methods[0].sharedSecret);

  const result = await payOverStream(t, payer, incoming, { amountToDeliver: units("1000") });

  assert.deepEqual([result.error, result.amountDelivered], [undefined, units("1000")]);
  assert.deepEqual([await payee.balance(), await payer.balance()], [units("1000"), units("50") - result.amountSent]);
  const paid = await wallet.get(invoice.url);
  assert.deepEqual([paid.completed, paid.receivedAmount, paid.methods], [true, kes("1000"), []]);
  const { state, payment } = await payee.call("GET", `/invoices/${invoice.id}`);
  const receipt = await payee.call("GET", `/receipts/${payment}`);
  assert.deepEqual([state, receipt.invoice, receipt.packets >= 5], ["paid", invoice.id, true]);
  const events = await fetch(`${east.url}/v1/accounts/${payee.name}/events?after=start`, {
    headers: { authorization: `Bearer ${payee.token}` },
  });
  let heard = "";
  for await (const text of events.body.pipeThrough(new TextDecoderStream())) {
    if ((heard += text).includes("invoice_paid")) break;
  }
  assert.match(heard, /invoice_created.*invoice_partly_paid.*invoice_paid/s);

  await assert.rejects(payOverStream(t, payer, again, { amountToDeliver: units("10") }), /ApplicationError/);
  assert.equal(await payee.balance(), units("1000"));
});

/**
 * Has ilp-protocol-stream send up to 20 USD to an invoice, and resolves once that is paid and the sender has fallen silent.
 * @param {Test} t @param {Account} payee @param {{id: string, url: string}} invoice
 */
async function fill(t, payee, { id, url }) {
  const payer = await dollars("20");
  const [plugin, found] = [await overBtp(t, payer.btp), await payer.call("POST", "/pointers", { pointer: url })];
  const [sendData, sharedSecret] = [plugin.sendData.bind(plugin), Buffer.from(found.shared_secret, "base64")];
  let packets = 0;
  plugin.sendData = (bytes) => {
    packets++;
    return sendData(bytes);
  };
  const destinationAccount = found.destination_account;
  const connection = await Stream.createConnection({ plugin, destinationAccount, sharedSecret, slippage: 0.01 });
  const stream = connection.on("error", () => {}).createStream();
  stream.on("error", () => {}).setSendMax(String(units("20")));
  await eventually(async () => assert.equal((await payee.call("GET", `/invoices/${id}`)).state, "paid"));
  await eventually(async () => {
    const before = packets;
    await sleep(500);
    assert.equal(packets, before);
  });
}

for (const [amount, senders] of [["0.1", 1], ["1", 1], ["1.37", 1], ["50", 1], ["75.37", 1], ["1000", 1], ["300", 2], ["1100", 2]]) {
  test(`${senders} of ilp-protocol-stream pay an invoice of ${amount} in another currency, and stop`, async (t) => {
    const payee = await shop();
    const invoice = await payee.call("POST", "/invoices", { key: "order", amount });
    await Promise.all(Array.from({ length: senders }, () => fill(t, payee, invoice)));
    const { received } = await payee.call("GET", `/invoices/${invoice.id}`);
    const miss = units(received) - units(amount);
    assert.ok(0n <= miss && miss <= units(amount) / 100n, received);
    assert.equal(await payee.balance(), units(received));
  });
}

test("a client opens an incoming payment at a wallet address, and it outlives a crash", async (t) => {
  const [payer, payee, wallet] = [await dollars("50"), await shop(), await stranger(t)];
  const address = await wallet.client.walletAddress.get({ url: payee.wallet });
  assert.deepEqual([address.id, address.assetCode, address.assetScale], [payee.wallet, "KES", 9]);
  assert.deepEqual(await wallet.client.walletAddress.getKeys({ url: payee.wallet }), { keys: [] });
  assert.deepEqual(wallet.fetches, ["/me/jwks.json"]);
  const [short, long] = [{ description: "tea" }, { description: `<b>\u001b[2J"=1+1${"é".repeat(200)}` }];
  const fixed = await wallet.create(payee.wallet, { incomingAmount: kes("300"), metadata: long });
  const open = await wallet.create(payee.wallet, { metadata: short });
  assert.ok(fixed.id.length <= 255 && open.id.length <= 255);
  assert.deepEqual(await invoicesOf(payee), []);

  await east.stop();
  await east.start();
  assert.deepEqual([(await wallet.get(open.id)).metadata, (await wallet.get(fixed.id)).metadata], [short, long]);
  await eventually(async () => {
    assert.equal((await send(payer, { to: fixed.id, amount: "5", timeout_s: 10 })).state, "complete");
  });
  const { amountDelivered } = await payOverStream(t, payer, open, { amountToSend: units("5") });

  assertConverted(amountDelivered, units("5") * KES_PER_USD);
  assert.equal((await wallet.get(open.id)).completed, false);
  assert.equal((await wallet.complete(open.id)).receivedAmount.value, String(amountDelivered));
  const invoices = await eventually(async () => {
    const found = await invoicesOf(payee);
    assert.deepEqual(found.map(({ state, reference }) => state + reference), ["paid", "paid"]);
    return found;
  });
  assert.deepEqual(invoices.map(({ opened_by }) => JSON.parse(opened_by.metadata)), [short, long]);
  const flags = ["--account", payee.name, "--config", east.config];
  const shown = String(execFileSync(mesh.binary, ["invoice", "show", invoices[1].id, ...flags]));
  assert.ok(shown.includes("<b>") && !shown.includes("\u001b"), shown);
});

test("a client gets nothing of another's incoming payments but what a payer needs", async (t) => {
  const [payee, other, owner, nosy] = [await shop(), await shop(), await stranger(t), await stranger(t)];
  const { id } = await owner.create(payee.wallet, { metadata: { description: "private" } });
  await send(await dollars("1"), { to: id, amount: "1" });

  assert.equal((await nosy.get(id)).metadata, undefined);
  await assert.rejects(nosy.get(id, (await nosy.ask({ actions: ["read"] })).access_token.value), { status: 404 });
  await assert.rejects(nosy.get(id, owner.grant.access_token.value), { status: 401 });
  await assert.rejects(nosy.complete(id), { status: 404 });
  await assert.rejects(nosy.get(id.replace(payee.name, other.name)), { status: 404 });
  const accessToken = nosy.grant.access_token.value;
  const listing = nosy.client.incomingPayment.list({ url: east.url, walletAddress: payee.wallet, accessToken });
  await assert.rejects(listing, { status: 403 });
  await assert.rejects(nosy.ask({}, { jwk: owner.jwk }), { status: 401 });
  await assert.rejects(nosy.ask({ type: "outgoing-payment", identifier: payee.wallet }), { status: 400 });
  const elsewhere = (await nosy.ask({ identifier: other.wallet })).access_token.value;
  await assert.rejects(nosy.create(payee.wallet, {}, elsewhere), { status: 403 });

  const quiet = await east.openAccount("quiet", { method: KES });
  const invoice = await quiet.call("POST", "/invoices", { key: "k", amount: "1" });
  assert.equal(invoice.url, undefined);
  await assert.rejects(nosy.create(`${east.url}/pay/quiet`), { status: 404 });
  await assert.rejects(nosy.get(`${east.url}/incoming-payments/quiet.${invoice.id}`), { status: 404 });
});

test("the command line opens a public account, and prints an invoice's URL", async (t) => {
  /** @param {string[]} words */
  const run = (...words) => String(execFileSync(mesh.binary, [...words, "--config", east.config]));
  run("account", "add", "stall", "KES", "--public");
  const [url] = run("invoice", "add", "5", "KES", "--account", "stall").match(/http\S+/);
  assert.equal((await (await stranger(t)).get(url)).walletAddress, `${east.url}/pay/stall`);
});

test("a token ends when it is rotated or revoked, or its grant is cancelled", async (t) => {
  const [payee, { client, grant, create, ask }] = [await shop(), await stranger(t)];
  /** @param {{manage: string, value: string}} token */
  const named = ({ manage, value }) => ({ url: manage, accessToken: value });
  const { access_token: next } = await client.token.rotate(named(grant.access_token));
  await create(payee.wallet, {}, next.value);
  await client.token.revoke(named(next));
  const second = await ask();
  await client.grant.cancel({ url: second.continue.uri, accessToken: second.continue.access_token.value });
  for (const { value } of [grant.access_token, next, second.access_token]) {
    await assert.rejects(create(payee.wallet, {}, value), { status: 401 });
  }
});

test("bad terms are refused with the reason, and an expired incoming payment takes nothing", async (t) => {
  const [payer, payee, wallet] = [await dollars("5"), await shop(), await stranger(t)];
  for (const [fields, status, description] of [
    [{ incomingAmount: { ...kes("1"), assetScale: 2 } }, 400, /scale 9/],
    [{ incomingAmount: kes("0") }, 400, /above zero/],
    [{ incomingAmount: kes("20000000000") }, 400, /64-bit/],
    [{ expiresAt: new Date(0).toISOString() }, 400, /366 days/],
    [{ metadata: { text: "a".repeat(512) } }, 400, /512 bytes/],
    [{ metadata: { text: "a".repeat(5000) } }, 413, /4096 bytes/],
  ]) {
    await assert.rejects(wallet.create(payee.wallet, fields), { status, description });
  }
  const expiry = Date.now() + 3000;
  const incoming = await wallet.create(payee.wallet, { expiresAt: new Date(expiry).toISOString() });
  await eventually(() => assert.ok(Date.now() > expiry));
  await assert.rejects(payOverStream(t, payer, incoming, { amountToSend: units("1") }), /ApplicationError/);
  await assert.rejects(send(payer, { to: incoming.id, amount: "1" }), /has expired/);
  assert.equal(await payer.balance(), units("5"));
});

test("by default a client's keys are not fetched from the node's own machine", async (t) => {
  const wallet = await stranger(t, ["read"], maker);
  await assert.rejects(wallet.ask(), { status: 401 });
  assert.deepEqual(wallet.fetches, []);
});

test("ilp-protocol-stream, paying in cents, finishes invoices in shillings on default settings", async (t) => {
  const [payer, payee, wallet, port] = [await dollars("50"), await shop(), await stranger(t), await freePorts()];
  const accounts = {
    tallow: { relation: "peer", plugin: "ilp-plugin-btp", options: { server: payer.btp } },
    wallet: { ...child(port), assetScale: 2 },
  };
  const routes = JSON.stringify([{ targetPrefix: "g.tallow", peerId: "tallow" }]);
  const inCents = await connector("g.cents", "USD", accounts, { CONNECTOR_ROUTES: routes });
  t.after(() => kill(inCents));
  // A cent brings about 1.25. Several of these leave a rest that is worth less, so the last packet's minimum is over it.
  for (const amount of ["1000", "777.77", "25.10", "250", "494.50"]) {
    await t.test(amount, async (t) => {
      const { id, url } = await payee.call("POST", "/invoices", { key: amount, amount });
      const [{ ilpAddress, sharedSecret }] = (await wallet.get(url)).methods;
      const details = { destinationAccount: ilpAddress, sharedSecret: Buffer.from(sharedSecret, "base64") };
      const plugin = await overBtp(t, childUrl(port));
      const connection = await Stream.createConnection({ plugin, ...details, slippage: 0.01 });
      assert.equal(connection.sourceAssetScale, 2);
      connection.createStream().setSendMax(1000);
      const invoice = () => payee.call("GET", `/invoices/${id}`);
      await eventually(async () => assert.equal((await invoice()).state, "paid"));
      const { received } = await invoice();
      const over = units(received) - units(amount);
      assert.ok(0n <= over && over <= units("1.25"), received);
      await eventually(async () => assert.equal(BigInt(connection.totalDelivered), units(received)));
    });
  }
});

test("an account pays an incoming payment what is due, once for each key, also from the command line", async () => {
  const [payer, payee] = [await dollars("50"), await shop()];
  const { url, id } = await payee.call("POST", "/invoices", { key: "order", amount: "1000" });
  const part = await send(payer, { to: url, amount: "2", slippage_ppm: 10_000 });
  const { due } = await payer.call("POST", "/pointers", { pointer: url });
  assert.equal(units(due), units("1000") - units(part.delivered));
  await assert.rejects(send(payer, { to: url, amount: "9", deliver: "760" }), /lacks only 75/);
  assert.equal((await send(payer, { to: url, amount: "5" })).failure.code, "F04");

  const line = ["pay", url, "40", "USD", "--auto", "--key", "rest", "--account", payer.name, "--config", west.config];
  const run = () => JSON.parse(String(execFileSync(mesh.binary, [...line, "--json"])));
  const payment = run();
  await west.stop();
  await west.start();

  assert.deepEqual(run(), payment);
  assert.deepEqual([payment.state, payment.delivered, await payee.balance()], ["complete", due, units("1000")]);
  assertConverted(units("1000"), (units("50") - (await payer.balance())) * KES_PER_USD);
  assert.equal((await payee.call("GET", `/invoices/${id}`)).state, "paid");
  await assert.rejects(send(payer, { to: url, amount: "5" }), /already complete/);
});

test("an invoice's URL is paid with a fragment, and one that leads nowhere is not blamed on the memo", async () => {
  const [payer, payee] = [await dollars("50"), await shop()];
  const { url } = await payee.call("POST", "/invoices", { key: "order", amount: "100" });
  const payment = await send(payer, { to: `${url}#pay`, amount: "5", slippage_ppm: 5000 });
  assert.deepEqual([payment.state, payment.delivered], ["complete", "100.00"]);
  await assert.rejects(send(payer, { to: `${east.url}/pay/nobody`, amount: "1", memo: "a" }), /404/);
});

test("an account pays a wallet address with a memo, or an exact amount", async () => {
  const [payer, payee] = [await dollars("50"), await shop()];
  const order = { key: "twice", to: payee.wallet, amount: "10", deliver: "500" };
  const [exact, repeat] = await Promise.all([send(payer, order), send(payer, order)]);
  const gift = await send(payer, { to: payee.wallet, amount: "1", memo: "thanks" });

  assert.deepEqual([exact.state, exact.delivered, gift.state, repeat], ["complete", "500.00", "complete", exact]);
  assert.equal(await payee.balance(), units("500") + units(gift.delivered));
  await eventually(async () => {
    const seen = (await invoicesOf(payee)).map(({ state, opened_by }) => [state, opened_by.metadata]);
    assert.deepEqual(seen, [["paid", '{"description":"thanks"}'], ["paid", ""]]);
  });
});

test("the official library accepts the node's signatures, and a wallet that gives no grant is paid by SPSP", async (t) => {
  const payer = await dollars("50");
  const receiver = await statelessReceiver(await overBtp(t, (await shop()).btp));
  const [calls, money] = [/** @type {string[]} */ ([]), kes("0")];
  let [key, grants, urlsGet] = [undefined, true, 400];
  const host = await serve(t, async (request, response) => {
    const { method, url, headers } = request;
    const { destinationAccount: ilpAddress, sharedSecret: secret } = receiver.credentials();
    const [body, sharedSecret] = [headers["content-digest"] && (await json(request)), secret.toString("base64url")];
    /** @param {object} value */
    const reply = (value, status = 200) => response.writeHead(status).end(JSON.stringify(value));
    if (headers.accept.includes("spsp")) return reply({ destination_account: ilpAddress, shared_secret: sharedSecret });
    if (method === "GET") return reply({ id: host + url, ...money, authServer: `${host}/auth`, resourceServer: host });
    // As an older server does, it knows a client only by a URL.
    if (body?.client?.jwk) return reply({}, 400);
    if (body?.client) [key] = (await (await fetch(`${body.client}/jwks.json`)).json()).keys;
    const isSigned = await validateSignature(key, { method, url: host + url, headers, body: JSON.stringify(body) });
    calls.push(`${url} ${isSigned}`);
    if (url === "/auth") return grants ? reply({ access_token: { value: "token" } }) : reply({}, urlsGet);
    const facts = { id: `${host}/incoming-payments/1`, walletAddress: host, createdAt: new Date(), completed: false };
    reply({ ...facts, receivedAmount: money, methods: [{ type: "card" }, { type: "ilp", ilpAddress, sharedSecret }] });
  });

  assert.equal((await send(payer, { to: `${host}/bruno`, amount: "1" })).state, "complete");
  assert.deepEqual(calls, ["/auth true", "/incoming-payments true", "/incoming-payments/1/complete true"]);
  grants = false;
  const before = receiver.received;
  assert.equal((await send(payer, { to: `${host}/bruno`, amount: "10", deliver: "100" })).state, "complete");
  const excess = receiver.received - before - units("100");
  assert.ok(excess >= 0n && excess < units("0.001"), `${excess}`);
  await assert.rejects(send(payer, { to: `${host}/bruno`, amount: "1", memo: "a" }), /takes a memo/);
  // That may only mean that it could not fetch the node's key just then.
  urlsGet = 401;
  await assert.rejects(send(payer, { to: `${host}/bruno`, amount: "1" }), /public_url/);
});

test("a wallet's incoming payment is completed though the caller did not wait, and the wallet was busy", async (t) => {
  const payer = await dollars("50");
  const receiver = await statelessReceiver(await overBtp(t, (await shop()).btp));
  const [completions, money] = [[429, 503, 200], kes("0")];
  const host = await serve(t, ({ method, url }, response) => {
    const { destinationAccount: ilpAddress, sharedSecret: secret } = receiver.credentials();
    /** @param {object} value */
    const reply = (value, status = 200) => response.writeHead(status).end(JSON.stringify(value));
    if (url === "/busy") return reply({}, 429);
    if (method === "GET") return reply({ id: host + url, ...money, authServer: `${host}/auth`, resourceServer: host });
    if (url === "/auth") return reply({ access_token: { value: "token" } });
    if (url.endsWith("/complete")) return reply({}, completions.shift());
    const methods = [{ type: "ilp", ilpAddress, sharedSecret: secret.toString("base64url") }];
    const facts = { id: `${host}/incoming-payments/1`, walletAddress: host, createdAt: new Date(), completed: false };
    reply({ ...facts, receivedAmount: money, methods });
  });

  const order = { key: "k", mode: "auto", to: `${host}/bruno`, amount: "1" };
  assert.equal((await payer.call("POST", "/payments?wait_s=0", order)).state, "pending");
  await eventually(() => assert.deepEqual(completions, []));
  await assert.rejects(send(payer, { to: `${host}/busy`, amount: "1" }), /busy.*429/s);
});

test("strangers' requests write nothing, and a flood of them is refused", async (t) => {
  const [payee, wallet] = [await shop(), await stranger(t)];
  const stored = () =>
    readdirSync(east.folder, { recursive: true })
      .filter((name) => /history|archive/.test(name))
      .reduce((sum, name) => sum + statSync(join(east.folder, name)).size, 0);
  await eventually(async () => assert.ok(stored() > 0));
  const before = stored();
  for (let count = 0; count < 200; count++) await wallet.create(payee.wallet, { metadata: { count } });
  // A row has over 100 bytes, and earlier tests' rows may still be on their way to the disk.
  assert.ok(stored() - before < 10_000, `${stored() - before}`);

  const ask = async () => {
    const response = await fetch(`${east.url}/incoming-payments/${payee.name}.${"0".repeat(32)}`);
    return [response.status, (await response.json()).error.code].join(" ");
  };
  const answers = new Set();
  for (let round = 0; round < 200 && answers.size < 2; round++) {
    for (const answer of await Promise.all(Array.from({ length: 100 }, ask))) answers.add(answer);
  }
  assert.deepEqual([...answers].sort(), ["404 invalid_request", "429 too_fast"]);
  assert.equal(await payee.balance(), 0n);
});
