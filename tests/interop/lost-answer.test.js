// A payment leaves through the npm ilp-connector, whose HTTP connection to the npm stream-receiver breaks once, after
// the receiver has taken the packet.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { buffer } from "node:stream/consumers";
import { test } from "node:test";
import receiver from "@interledger/stream-receiver";
import { connector, Packet, serve } from "./support/clients.js";
import { KES, Mesh, USD } from "./support/mesh.js";
import { freePorts, HOST, kill } from "./support/processes.js";

test("a packet whose answer a connector lost is in doubt, and is not sent again", async (t) => {
  const mesh = new Mesh();
  t.after(() => mesh.stop());
  const { west, east } = await mesh.corridor();
  const amina = await west.openAccount("amina", { method: USD }, "500");
  const bank = await east.openAccount("bank", { method: KES, largest_packet: "10000" });
  await east.call("PUT", "/v1/routes/g.bank", { account: "bank" });
  await west.call("PUT", "/v1/routes/g.bank", { node: { id: east.id, method: KES } });

  const server = new receiver.StreamServer({ serverSecret: randomBytes(32), serverAddress: "g.bank.shop" });
  let [received, breaks] = [0, true];
  const url = await serve(t, async (request, response) => {
    const prepare = Packet.deserializeIlpPrepare(await buffer(request));
    const reply = server.createReply(prepare);
    if (!reply.accept) return response.end(Packet.serializeIlpReply(reply));
    received += 1;
    if (!breaks) return response.end(Packet.serializeIlpReply(reply.accept()));
    breaks = false;
    response.destroy();
  });
  const http = {
    incoming: { port: { host: HOST, port: await freePorts() }, staticToken: "in" },
    outgoing: { url, staticToken: "out", name: "shop" },
  };
  const running = await connector("g.bank", "KES", {
    tallow: { relation: "peer", plugin: "ilp-plugin-btp", options: { server: bank.btp } },
    shop: { relation: "peer", sendRoutes: false, receiveRoutes: false, plugin: "ilp-plugin-http", options: http },
  }, { CONNECTOR_ROUTES: JSON.stringify([{ targetPrefix: "g.bank.shop", peerId: "shop" }]) });
  t.after(() => kill(running));

  const { ilpAddress: to, sharedSecret } = server.generateCredentials({ asset: { code: "KES", scale: 9 } });
  const order = { key: "k", to, shared_secret: sharedSecret.toString("base64"), amount: "20", mode: "auto" };
  const { outcome, delivered } = await amina.call("POST", "/payments", order);
  assert.deepEqual([outcome, Number(delivered), received], ["in_doubt", 0, 1]);
});
