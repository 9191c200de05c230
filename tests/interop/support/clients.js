// The npm packages, used as their own documentation shows.

import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import { createRequire } from "node:module";
import { eventually, HOST, start } from "./processes.js";

const require = createRequire(import.meta.url);
export const Packet = require("ilp-packet");
export const Ildcp = require("ilp-protocol-ildcp");
export const Stream = require("ilp-protocol-stream");
export const Pay = require("@interledger/pay");
export const BtpPlugin = require("ilp-plugin-btp");
const HttpPlugin = require("ilp-plugin-http");
const { StreamServer } = require("@interledger/stream-receiver");

/** A connected plugin, which is disconnected when the test ends. */
async function connected(test, plugin) {
  await plugin.connect();
  test.after(() => plugin.disconnect());
  return plugin;
}

export const overBtp = (test, server) => connected(test, new BtpPlugin({ server }));

/** The plugin hands its `port` to `listen`, so an object there keeps it on loopback. */
export function httpOptions({ port, token }, account) {
  return {
    incoming: { port: { host: HOST, port }, staticToken: token },
    outgoing: { url: account.ilp, staticToken: account.token, name: account.name },
  };
}

export const overHttp = (test, listener, account) =>
  connected(test, new HttpPlugin(httpOptions(listener, account)));

export const configOf = (plugin) => Ildcp.fetch((packet) => plugin.sendData(packet));

export async function sendPrepare(plugin, fields) {
  const usual = { amount: "1", expiresAt: new Date(Date.now() + 30_000), data: Buffer.alloc(0) };
  const prepare = Packet.serializeIlpPrepare({ ...usual, executionCondition: randomBytes(32), ...fields });
  return Packet.deserializeIlpReply(await plugin.sendData(prepare));
}

/** An ilp-protocol-stream server that takes up to `receiveMax` on each stream. */
export async function streamServer(plugin, receiveMax = Infinity) {
  const server = await Stream.createServer({ plugin });
  const receiver = { received: 0n, credentials: () => server.generateAddressAndSecret() };
  server.on("connection", (connection) => {
    connection.on("stream", (stream) => {
      stream.setReceiveMax(receiveMax);
      stream.on("money", (amount) => (receiver.received += BigInt(amount)));
    });
  });
  return receiver;
}

/** An @interledger/stream-receiver that takes all that it is sent. */
export async function statelessReceiver(plugin, asset) {
  const { clientAddress, assetCode, assetScale } = await configOf(plugin);
  const server = new StreamServer({ serverSecret: randomBytes(32), serverAddress: clientAddress });
  const receiver = {
    received: 0n,
    credentials() {
      const { ilpAddress, sharedSecret } = server.generateCredentials({
        asset: asset ?? { code: assetCode, scale: assetScale },
      });
      return { destinationAccount: ilpAddress, sharedSecret };
    },
  };
  plugin.registerDataHandler(async (bytes) => {
    const prepare = Packet.deserializeIlpPrepare(bytes);
    const reply = server.createReply(prepare);
    if (!reply.accept) return Packet.serializeIlpReply(reply);
    receiver.received += BigInt(prepare.amount);
    return Packet.serializeIlpReply(reply.accept());
  });
  return receiver;
}

/** Pays with ilp-protocol-stream, and gives what the sender says arrived. */
export async function stream(plugin, credentials, amount) {
  const connection = await Stream.createConnection({ plugin, ...credentials, slippage: 0.01 });
  await connection.createStream().sendTotal(String(amount));
  await connection.end();
  return BigInt(connection.totalDelivered);
}

/**
 * An HTTP server on loopback, which is closed when the test ends.
 * @param {import("node:test").TestContext} test
 * @param {import("node:http").RequestListener} handle
 * @returns {Promise<string>} Its URL.
 */
export async function serve(test, handle) {
  const server = createServer(handle);
  await once(server.listen(0, HOST), "listening");
  test.after(() => server.close().closeAllConnections());
  return `http://${HOST}:${server.address().port}`;
}

/**
 * Has the plugin's receiver take the first packet with money, and then holds back its Fulfill.
 * @param {{_dataHandler: (bytes: Buffer) => Promise<Buffer>}} plugin
 * @returns {Promise<() => void>} Once it is taken, what lets the Fulfill go.
 */
export function holdFulfill(plugin) {
  const receive = plugin._dataHandler;
  return new Promise((taken) => {
    plugin._dataHandler = async (bytes) => {
      const reply = await receive(bytes);
      if (Packet.deserializeIlpPrepare(bytes).amount === "0") return reply;
      plugin._dataHandler = receive;
      await new Promise((release) => taken(() => release()));
      return reply;
    };
  });
}

/** Pays with @interledger/pay, and gives what the sender says arrived. */
export async function pay(plugin, { destinationAccount, sharedSecret }, amountToSend) {
  const { assetCode, assetScale } = await configOf(plugin);
  const destination = await Pay.setupPayment({
    plugin,
    destinationAddress: destinationAccount,
    sharedSecret,
  });
  const [sourceAsset, prices] = [
    { code: assetCode, scale: assetScale },
    { USD: 1, KES: 0.008 },
  ];
  const quote = await Pay.startQuote({ plugin, destination, amountToSend, sourceAsset, prices });
  const result = await Pay.pay({ plugin, destination, quote });
  await Pay.closeConnection(plugin, destination);
  if (result.error) throw new Error(result.error);
  return result.amountDelivered;
}

export const CHILD_SECRET = "child-secret";
export const childUrl = (port) => `btp+ws://:${CHILD_SECRET}@${HOST}:${port}`;

/** An ilp-connector account for a client that dials it over BTP. */
export function child(port) {
  const listener = { secret: CHILD_SECRET, wsOpts: { host: HOST, port } };
  return { relation: "child", plugin: "ilp-plugin-btp", options: { listener } };
}

/** An ilp-connector in a process of its own, with one asset, no spread and no outside rate service. */
export async function connector(address, assetCode, accounts, settings = {}) {
  const terms = {
    assetCode,
    assetScale: 9,
    rateLimit: { refillPeriod: 1000, refillCount: 1e9, capacity: 1e9 },
  };
  const withTerms = Object.entries(accounts).map(([name, account]) => [name, { ...terms, ...account }]);
  const running = start(process.execPath, [require.resolve("ilp-connector")], {
    CONNECTOR_ENV: "production",
    CONNECTOR_ILP_ADDRESS: address,
    CONNECTOR_BACKEND: "one-to-one",
    CONNECTOR_SPREAD: "0",
    CONNECTOR_INITIAL_CONNECT_TIMEOUT: "200",
    CONNECTOR_ACCOUNTS: JSON.stringify(Object.fromEntries(withTerms)),
    ...settings,
  });
  for (const { options } of Object.values(accounts).filter(({ relation }) => relation === "child")) {
    await eventually(() => fetch(`http://${HOST}:${options.listener.wsOpts.port}`));
  }
  return running;
}
