// A hub's console names its mirrors' trouble.

import assert from "node:assert/strict";
import { appendFileSync } from "node:fs";
import { test } from "node:test";
import { USD } from "../interop/support/mesh.js";
import { eventually, freePorts, HOST, kill } from "../interop/support/processes.js";
import { open, screenshot, setUp, shown } from "./support.js";

const { mesh, browser } = await setUp({ mirrors: true });
const [hub, address] = [await mesh.addHub(USD), `${HOST}:${await freePorts(1)}`];
const { token } = await eventually(async () => hub.ledger("token", "add", "clerk"));
await hub.stop();
appendFileSync(hub.config, `[monitor]\nlisten = "${address}"\ntoken = "only-for-the-metrics"\n`);
hub.start();
await eventually(async () => assert.ok((await fetch(`http://${address}/ready`)).ok));

test("one dead mirror is named on every page, and two are said to stop the hub", async (t) => {
  const page = await open(t, browser, `http://${address}/console/#token=${token}`);
  await shown(page, "#days", "None has been closed");
  assert.equal(
    (await fetch(`http://${address}/v1/status`, { headers: { authorization: "Bearer no" } })).status,
    401,
  );
  await kill(hub.children[0]);
  await shown(page, "#problems", /mirror.*down/);
  await screenshot(page, "hub-mirror");
  await kill(hub.children[1]);
  await shown(page, "#trouble", "cannot commit");
});
