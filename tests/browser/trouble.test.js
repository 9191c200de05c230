// What the console says when something hangs. The mesh is idle, so nothing but the console's asking can find it.

import assert from "node:assert/strict";
import { test } from "node:test";
import { goTo, hang, open, screenshot, setUp, shown } from "./support.js";

const { mesh, browser } = await setUp({ mirrors: true });
const { york, maker, east } = await mesh.corridor();

/** @param {import("node:test").TestContext} t */
async function overview(t) {
  const page = await open(t, browser, `${maker.url}/console/#token=${maker.token}`);
  await shown(page, ".tile", /Peers up2 of 2/);
  await page.locator("#problems p").first().waitFor({ state: "detached" });
  return page;
}

test("a hung peer is named while it is still connected, and stays named", async (t) => {
  const page = await overview(t);
  const wake = hang(t, east.children.at(-1));
  await shown(page, "#problems", "peer east is not answering");
  await shown(page, "#exposures tr", /east(not answering|down)/);
  await screenshot(page, "hung-peer");
  await shown(page, "#identity", "peer east down");
  wake();
  await page.locator("#identity .bad").waitFor({ state: "detached" });
});

test("a hung hub is named, and what it holds is unknown and not zero", async (t) => {
  const page = await overview(t);
  await goTo(page, "Funding");
  hang(t, york.children.at(-1));
  await shown(page, "#problems", "hub york is not answering");
  await shown(page, ".card", /USD@york.*Free at the hubunknown/);
  await shown(page, "#problems", "hub york is down");
  await goTo(page, "Books");
  await shown(page, ".card", /USD@york.*Your equityunknownTotalunknown.*At the hubunknown/);
  await shown(page, ".card", /KES@nairobibacked/);
  await screenshot(page, "hub-down");
});

test("a stalled feed is named on every page", async (t) => {
  const page = await overview(t);
  clearInterval(mesh.feeding);
  await shown(page, "#problems", "the price feed has stalled");
  await goTo(page, "Prices");
  await shown(page, "#ladders", "The feed has stalled");
  await mesh.makePrices(maker);
  await page.locator("#problems p").waitFor({ state: "detached" });
});

test("a hung mirror is named", async (t) => {
  const page = await overview(t);
  hang(t, maker.children[0]);
  await shown(page, "#problems", /mirror \S+ is (behind|down)/);
  await shown(page, ".tile", "1 of 2 mirrors");
});

test("while the node is silent its figures are unknown, and the plot has a gap there", async (t) => {
  const page = await overview(t);
  await shown(page, ".tile", /Packets sent\d+\/s/);
  const [from, wake] = [Date.now() / 1000, hang(t, maker.children.at(-1))];
  await shown(page, "#trouble", "Not live");
  await shown(page, ".tile", /Packets sentunknown/);
  await screenshot(page, "silent");
  const until = Date.now() / 1000;
  wake();
  await shown(page, ".tile", /Packets sent\d+\/s/);
  const [times, rates] = await page.evaluate(async () => (await import("./traffic.js")).chart.data);
  const across = rates.filter((_, index) => times[index] > from + 2 && times[index - 1] < until);
  assert.deepEqual(new Set(across), new Set([null]));
});
