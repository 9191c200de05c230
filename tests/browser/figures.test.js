// Figures say how old they are and what they cover.

import assert from "node:assert/strict";
import { test } from "node:test";
import { USD } from "../interop/support/mesh.js";
import { assertFits, fill, goTo, open, press, screenshot, setUpCorridor, shown } from "./support.js";

const { browser, west, maker, east, amina, bruno } = await setUpCorridor();

async function pageOf(t, node, name, options = {}) {
  const page = await open(t, browser, `${node.url}/console/#token=${node.token}`, options);
  await goTo(page, name);
  return page;
}

async function cutOff(page) {
  await page.route("**/v1/**", (route) => route.abort());
  await shown(page, "#trouble", "Not live");
}

test("a page that is opened while the node is silent shows no figures from its last visit", async (t) => {
  const page = await pageOf(t, west, "Books");
  await shown(page, "#sheets", "Customers");
  await goTo(page, "Overview");
  await shown(page, "#exposures td");
  await cutOff(page);
  await goTo(page, "Books");
  await shown(page, "#books-page");
  assert.doesNotMatch(await page.locator("#books-page").innerText(), /\d/);
});

test("income names its days and their time zone, and is not shown under another period", async (t) => {
  const page = await pageOf(t, maker, "Books", { timezoneId: "Asia/Tokyo" });
  await shown(page, "#income", /From \d{4}-\d\d-01 to now, in the time zone Asia\/Tokyo.*USD@york/);
  await screenshot(page, "period");
  await cutOff(page);
  await page.getByLabel("Period").selectOption("last");
  assert.equal(await page.locator("#income").textContent(), "");
});

test("prices that are not live show no age", async (t) => {
  const page = await pageOf(t, maker, "Prices");
  await shown(page, "#rates", " old");
  await page.locator("#counter").selectOption(await page.locator("#base").inputValue());
  await shown(page, "#rates", "Choose two different currencies");
  await cutOff(page);
  assert.doesNotMatch(await page.locator("#prices-page").innerText(), /s (old|left)/);
});

test("a statement names its days, its receivers and its fees, and its lines are exact", async (t) => {
  await west.call("PUT", "/v1/accounts/amina/fee", { fixed: { [USD]: "0.25" }, credit_to: "main" });
  await amina.call("POST", "/payments", { key: "odd", to: bruno.address, amount: "2.3456" });
  const link = `${west.url}/console/#account=amina&token=${amina.token}`;
  const page = await open(t, browser, link, { timezoneId: "Pacific/Auckland" });
  await shown(page, "#balances", "Account amina");
  await fill(page, { first: "2020-01-06", last: "2099-01-06" });
  await press(page, "Statement");
  await shown(page, "dialog", "From 2020-01-06 to 2099-01-06, in the time zone Pacific/Auckland");
  await shown(page, "dialog tr", /bruno at .*0\.25−2\.3456497\.6544$/);
  await assertFits(page, "the statement");
  await screenshot(page, "statement");
});

test("the lane nearest its bound comes before one that has lost a cent", async (t) => {
  await maker.call("PUT", `/v1/peers/west/lanes/${USD}`, {
    hold: "10000",
    cap: "3000",
    largest_packet: "100",
  });
  const page = await pageOf(t, maker, "Overview");
  // Drift takes a crash at the right instant, so the loss is made up.
  await page.route("**/v1/peers", async (route) => {
    const peers = await (await route.fetch()).json();
    peers.find(({ name }) => name === "east").lanes[0].loss = "0.004";
    await route.fulfill({ json: peers });
  });
  await shown(page, ".tile", "1 with a loss");
  assert.match(await page.locator("#exposures tbody tr").first().textContent(), /west.*7\d%/);
  await page.unrouteAll({ behavior: "wait" });
});

test("a peer that has no lane is listed, and can be frozen", async (t) => {
  await west.call("PUT", "/v1/peers/newbie", { key: east.key, lanes: {} });
  const page = await pageOf(t, west, "Peers");
  await shown(page, "#totals tr", /newbie.*no lane.*Freeze/);
});

test("an account is found whatever the case of its first letter", async (t) => {
  const page = await pageOf(t, west, "Accounts");
  await shown(page, "#account-list", "probe");
  await page.getByLabel("Find an account").fill("Amina");
  await page.locator("#account-list tr", { hasText: "probe" }).waitFor({ state: "detached" });
  await shown(page, "#account-list tr", "amina");
});

test("a payer's name cannot turn the rest of its row around", async (t) => {
  await east.call("PUT", "/v1/accounts/bruno/screening", { screened: true });
  const payer = { name: "\u202eeman", date_of_birth: "1990-01-01" };
  await amina.call("POST", "/payments", {
    key: "turned",
    to: bruno.address,
    amount: "2",
    payer,
    memo: "rent",
  });
  const page = await pageOf(t, east, "Accounts");
  await shown(page, "#reviews [data-label=Memo]", /^rent$/);
  await shown(page, "#reviews bdi", /^1990-01-01$/);
});
