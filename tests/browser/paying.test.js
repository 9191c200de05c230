// What the console shows is what it pays, and it pays once, whatever answers are lost.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";
import { KES, units, USD } from "../interop/support/mesh.js";
import { kill } from "../interop/support/processes.js";
import { confirm, fill, open, press, screenshot, setUpCorridor, shown } from "./support.js";

/** @typedef {import("playwright-core").Page} Page */

const { browser, west, maker, east, amina, bruno } = await setUpCorridor({ mirrors: true });

/** @param {import("node:test").TestContext} t @returns {Promise<Page>} */
async function payPage(t, node = west) {
  const page = await open(t, browser, `${node.url}/console/#token=${node.token}`);
  await page.getByRole("link", { name: "Pay" }).click();
  await shown(page, "#statement", "Account ");
  return page;
}

/** @param {Page} page @param {string} amount */
async function pay(page, amount) {
  await fill(page, { account: "amina", to: bruno.address, amount });
  await press(page, "Get a quote");
  await press(page, `Pay ${amount}`);
}

/** @param {import("playwright-core").Route} route */
const loseAnswer = (route) => route.fetch().then(() => route.abort());
/** @param {import("playwright-core").Route} route */
const loseRequest = (route) => route.abort();
/** @param {Page} page */
const keyShown = (page) => page.locator("#outbox code", { hasText: "console-" }).textContent();

test("typing another account and pressing Enter pays in the currency that is shown", async (t) => {
  const kioko = await maker.openAccount("kioko", { method: KES }, "1000");
  const credit = { key: randomUUID(), amount: "50", method: USD };
  await maker.call("POST", "/v1/accounts/kioko/credits", credit);
  await maker.openAccount("dollars", { method: USD }, "50");
  const page = await payPage(t, maker);
  await fill(page, { account: "dollars", to: bruno.address, amount: "20" });
  await shown(page, "#statement", "Account dollars");
  await fill(page, { account: "kioko" });
  await page.keyboard.press("Enter");
  await shown(page, "#statement", "Account kioko");
  await press(page, "Pay 20.00 KES");
  await shown(page, "#outcome", "Paid 20.00 KES");
  assert.equal(await page.locator("[name=from]").inputValue(), KES);
  assert.equal(await kioko.balance(), units("980"));
});

test("From stays as it was chosen when a new currency arrives", async (t) => {
  await maker.call("PUT", "/v1/accounts/zawadi", { method: KES });
  const page = await payPage(t, maker);
  // No hub here keeps euros, so the balances are made up.
  let methods = [USD];
  await page.route("**/accounts/zawadi", async (route) => {
    const account = await (await route.fetch()).json();
    const balances = methods.map((method) => ({ method, balance: "9.00", overdrawn: "0", reserved: "0" }));
    await route.fulfill({ json: { ...account, balances } });
  });
  await fill(page, { account: "zawadi" });
  await shown(page, "#statement", "Account zawadi");
  await page.locator("[name=from]").selectOption(USD);
  methods = ["EUR@frankfurt", USD];
  await shown(page, "#statement", "EUR@frankfurt");
  assert.equal(await page.locator("[name=from]").inputValue(), USD);
  await page.unrouteAll({ behavior: "wait" });
});

test("a slippage of the payer's choice gives the minimum that is shown", async (t) => {
  const page = await payPage(t);
  await page.locator("[name=slippage]").selectOption("30000");
  await fill(page, { account: "amina", to: bruno.address, amount: "4" });
  await press(page, "Get a quote");
  await shown(page, "#quote", /Arrives499\.\d\d KESat least 484\./);
  const least = await page.locator("#quote .tile > .note [title]").getAttribute("title");
  await press(page, "Pay 4.00");
  await shown(page, "#outcome", "Paid 4.00 USD");
  assert.equal((await amina.call("GET", "/history?limit=1")).entries[0].sent.minimum, least);
});

test("an amount that may have a thousands separator gets no quote until it is clear", async (t) => {
  const page = await payPage(t);
  await fill(page, { account: "amina", to: bruno.address, amount: "1.500" });
  await press(page, "Get a quote");
  await shown(page, "#outcome", "write 1500, or 1.5000");
  assert.ok(await page.locator("#confirm").isHidden());
  await fill(page, { amount: "1.5000" });
  await page.keyboard.press("Enter");
  await shown(page, "#confirm", "Pay 1.50 USD");
});

test("a field that changes without an event stops the payment", async (t) => {
  const [page, before] = [await payPage(t), await amina.balance()];
  await fill(page, { account: "amina", to: bruno.address, amount: "9" });
  await press(page, "Get a quote");
  await shown(page, "#confirm");
  await page.locator("[name=amount]").evaluate((input) => (input.value = "1"));
  await press(page, "Pay 9.00");
  await shown(page, "#outcome", "the form has changed");
  assert.equal(await amina.balance(), before);
});

test("a payment whose answer is lost outlasts an edit, a new quote, a reload and its tab", async (t) => {
  const [first, before] = [await payPage(t), await amina.balance()];
  const context = first.context();
  await context.route("**/payments", loseAnswer, { times: 1 });
  await context.route("**/payments/*", loseRequest);
  await pay(first, "3");
  await shown(first, "#outbox", "The outcome is unknown");
  const key = await keyShown(first);

  await pay(first, "4");
  await shown(first, "#outcome", "Nothing was sent");
  await screenshot(first, "unknown");
  await first.reload();
  await pay(first, "3");
  await shown(first, "#outcome", "Nothing was sent");
  assert.equal(await keyShown(first), key);

  const second = await context.newPage();
  await first.close();
  await second.goto(`${west.url}/console/#token=${west.token}`);
  await shown(second, "#outbox", key);
  await context.unroute("**/payments/*");
  await shown(second, "#outbox", "Paid 3.00 USD");
  assert.equal((await amina.call("GET", `/payments/${key}`)).state, "complete");
  assert.equal(before - (await amina.balance()), units("3"));

  await press(second, "Dismiss");
  await second.getByRole("link", { name: "Pay" }).click();
  await pay(second, "3");
  await confirm(second, "Pay again");
  await shown(second, "#outcome", "Paid 3.00 USD");
  assert.equal(before - (await amina.balance()), units("6"));
});

test("sending again pays once, and a refusal of the repeat settles nothing", async (t) => {
  const [page, before] = [await payPage(t), await amina.balance()];
  await page.route("**/payments", loseAnswer, { times: 1 });
  await page.route("**/payments/*", loseRequest);
  await pay(page, "2");
  for (const status of [429, 403]) {
    await shown(page, "#outbox", "The outcome is unknown");
    await page.route("**/payments", (route) => route.fulfill({ status }), { times: 1 });
    await press(page, "Send again");
    await shown(page, "#outbox", `unknown: the server answered ${status}`);
  }
  await press(page, "Send again");
  await shown(page, "#outbox", "Paid 2.00 USD");
  assert.equal(before - (await amina.balance()), units("2"));
});

test("a request that never arrived is not sent by itself, and can be discarded once it cannot arrive", async (t) => {
  const [page, before] = [await payPage(t), await amina.balance()];
  await page.clock.setFixedTime(Date.now());
  await page.route("**/payments", loseRequest, { times: 1 });
  await pay(page, "5");
  await page.reload();
  await page.waitForResponse((response) => response.status() === 404);
  await shown(page, "#outbox", "Send again");
  assert.equal(await page.getByRole("button", { name: "Discard" }).count(), 0);
  await page.clock.setFixedTime(Date.now() + 60_000);
  await press(page, "Discard");
  await page.locator("#outbox").waitFor({ state: "hidden" });
  assert.equal(await amina.balance(), before);
});

test("a pending payment stays on screen through a reload, and while its node is down", async (t) => {
  const [page, before] = [await payPage(t), await bruno.balance()];
  await fill(page, { account: "amina", to: bruno.address, amount: "7" });
  await press(page, "Get a quote");
  await shown(page, "#confirm");
  const receiver = east.children.at(-1);
  receiver.kill("SIGSTOP");
  t.after(() => receiver.kill("SIGCONT"));
  await press(page, "Pay 7.00");
  await shown(page, "#outbox", "still pending");
  const key = await keyShown(page);
  const elsewhere = await payPage(t);
  await fill(elsewhere, { account: "amina" });
  await shown(elsewhere, "#statement tr", new RegExp(`pending.*${key}.*7.00`));
  await page.route("**/v1/**", loseRequest);
  await page.reload();
  await shown(page, "#trouble", "Not live");
  await shown(page, "#outbox", key);
  await page.unroute("**/v1/**");
  receiver.kill("SIGCONT");
  await shown(page, "#outbox", "Paid 7.00 USD");
  const { delivered } = await amina.call("GET", `/payments/${key}`);
  assert.equal((await bruno.balance()) - before, units(delivered));
});

test("what is left of an exact payment is what has not arrived", async (t) => {
  const payer = await west.openAccount("tenant", { method: USD }, "400");
  const landlord = await west.openAccount("landlord", { method: USD, ceiling: "60" });
  const bill = { amount: "400", deliver: "100", mode: "auto", packet: "10", timeout_s: 2 };
  const { state, delivered } = await payer.call("POST", "/payments", {
    key: "rent",
    to: landlord.address,
    ...bill,
  });
  assert.equal(state, "partial");

  const page = await open(t, browser, `${west.url}/console/#account=tenant&token=${payer.token}`);
  await page.locator("#history tr", { hasText: "partial" }).getByRole("button", { name: "Details" }).click();
  await shown(page, "dialog", "What to do");
  const [, left] = (await page.locator("dialog").innerText()).match(/only ([\d.]+) USD is left to pay/);
  assert.equal(units(left) + units(delivered), units("100"));
});

test("when both mirrors are down it says so, and does not blame the node", async (t) => {
  const page = await open(t, browser, `${west.url}/console/#token=${west.token}`);
  await shown(page, ".tile", "2 of 2 mirrors");
  await Promise.all(west.children.slice(0, 2).map(kill));
  void west.call("POST", "/v1/accounts/amina/credits", { key: randomUUID(), amount: "1" }).catch(() => {});
  await shown(page, "[role=alert]", /mirror/);
  await page.reload();
  await shown(page, ".tile", /stopped0 of 2 mirrors/);
  await shown(page, "[role=alert]", /mirror/);
  assert.doesNotMatch(await page.locator("#app").innerText(), /no answer from the server/);
  await screenshot(page, "mirrors-down");
});
