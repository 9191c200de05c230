// A maker's desk, the treasury and the figures for whoever is on call, in the console.

import assert from "node:assert/strict";
import { test } from "node:test";
import { KES } from "../interop/support/mesh.js";
import {
  answer,
  assertFits,
  assertStaysText,
  HOSTILE,
  open,
  PHONE,
  press,
  screenshot,
  setUpCorridor,
  shown,
} from "./support.js";

const { browser, west, maker, amina, bruno } = await setUpCorridor();
const headers = { authorization: `Bearer ${maker.token}` };

/** @param {import("node:test").TestContext} t @param {string} name Of the page. */
async function pageOf(t, node, name) {
  const page = await open(t, browser, `${node.url}/console/#token=${node.token}`);
  await page.getByRole("link", { name }).click();
  return page;
}

test("a dealer sees a trade and its profit, and records a hedge", async (t) => {
  await shown(await pageOf(t, west, "Desk"), "#profit", "not a maker");
  const page = await pageOf(t, maker, "Desk");
  await shown(page, "#dealing", "Latest trades");
  await amina.call("POST", "/payments", { key: "rent", to: bruno.address, amount: "400" });
  await shown(page, "#dealing tr", /399\.96 USD49,945\.01 KES124\.875/);
  await shown(page, "#profit", /Spread0\.400/);

  await press(page, "Record a purchase of KES");
  await answer(page, { amount: "40000", price: "125.125", key: HOSTILE }, "Record");
  await shown(page, "dialog", "Nothing was changed: one KES is worth about 0.008 USD");
  await answer(page, { price: "0.00801" }, "Record");
  await shown(page, "#dealing tr", /Bought 40,000\.00 KES0\.00801 USD−0\.40 USD/);
  await assertStaysText(page, "#dealing");
  await shown(page, "#dealing tr", /^KES0%−10,068\.\d\d12,500,000\.0040,000\.00/);
  assert.equal((await maker.call("GET", "/v1/maker/profit")).hedging, "-0.40");
  await screenshot(page, "desk");
  await page.setViewportSize(PHONE.viewport);
  await assertFits(page, "the desk");
});

test("the operator's stream has the trades that are listed, and the hedge", async () => {
  const { body } = await fetch(`${maker.url}/v1/events?after=start`, { headers });
  let text = "";
  for await (const piece of body.pipeThrough(new TextDecoderStream())) {
    if (/"type":"hedge".*\n/.test((text += piece))) break;
  }
  const events = [...text.matchAll(/^data: (.*)\n/gm)].map(([, json]) => JSON.parse(json));
  const trades = events.filter(({ type }) => type === "trade").map(({ data }) => data);
  assert.deepEqual(trades, (await maker.call("GET", "/v1/maker/trades")).trades);
});

test("a treasurer sets a band, is told what to deposit, and sees what was turned away", async (t) => {
  const page = await pageOf(t, maker, "Funding");
  await shown(page, "#treasury tr", new RegExp(`^${KES}.*none−.*(min|h|days)nothing`));
  const { funds } = (await maker.call("GET", "/v1/treasury")).methods.find((it) => it.method === KES);
  await press(page, `Band of ${KES}`);
  const [min, max] = [1000, 3000].map((more) => (Number(funds) + more).toFixed(2));
  await answer(page, { min, max: "1" }, "Save");
  await shown(page, "dialog", "max must be more than min");
  await answer(page, { max }, "Save");
  await shown(page, "#treasury .badge", "deposit 2,000.00");
  await shown(page, "#problems", `deposit 2,000.00 ${KES}`);
  await screenshot(page, "treasury");
  const metrics = await fetch(`${maker.url}/metrics`, { headers });
  assert.match(await metrics.text(), /^tallow_rebalance_due\{method="KES@nairobi",action="deposit"\} 2000/m);
  await press(page, `Band of ${KES}`);
  await answer(page, { min: "", max: "" }, "Save");
  await page.locator("#treasury .badge").waitFor({ state: "detached" });

  await assert.rejects(amina.call("GET", `/quote?to=${bruno.address}&amount=200000&mode=auto`), /room/);
  const senders = await pageOf(t, west, "Funding");
  await shown(senders, "#treasury tr", /a maker with room to change 200000\.00 USD.*200,000\.00 USD1/);
  await senders.setViewportSize(PHONE.viewport);
  await screenshot(senders, "turned-away");
  await assertFits(senders, "the treasury");
});

test("whoever is on call sees bad payments, and how long the disk lasts", async (t) => {
  const page = await open(t, browser, `${west.url}/console/#token=${west.token}`);
  await shown(page, ".tile", /Disk free\d+\.\d GB(enough for .+ days|not filling)/);
  const before = (await west.call("GET", "/v1/status")).traffic.payments_bad;
  await amina.call("POST", "/payments", { key: "greedy", to: bruno.address, amount: "1", minimum: "9999" });
  await shown(page, ".tile", `Bad payments${before + 1}failed`);
  await assertFits(page, "the overview");
});
