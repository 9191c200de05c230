// Nothing on the Pay page leads to paying again, in this tab or another.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";
import { KES, units, USD } from "../interop/support/mesh.js";
import { eventually } from "../interop/support/processes.js";
import { fill, goTo, hang, holdBack, open, pay, press, screenshot, setUpCorridor, shown } from "./support.js";

const { browser, west, east, amina, bruno } = await setUpCorridor();
const dora = await west.openAccount("dora", { method: USD });

const link = `${west.url}/console/#account=amina&token=${amina.token}`;
async function payPage(t) {
  const page = await open(t, browser, link);
  await shown(page, "#balances", "Account amina");
  return page;
}

async function operatorsPage(t) {
  const page = await open(t, browser, `${west.url}/console/#token=${west.token}`);
  await shown(page, ".tile");
  await goTo(page, "Pay");
  await shown(page, "#balances", "Account ");
  return page;
}

/** Once the receiver is up again, and so can be paid. */
const quotable = () => eventually(() => amina.call("GET", `/quote?to=${bruno.address}&amount=1`));

/** Gives the way to let it arrive. */
async function payHungReceiver(t, page, order) {
  await quotable();
  await fill(page, { to: bruno.address, ...order });
  await press(page, "Get a quote");
  await shown(page, "#confirm");
  const wake = hang(t, east.children.at(-1));
  await page.locator("#confirm").click();
  await shown(page, "#outbox", "still pending");
  return wake;
}

// It comes first: after a receiver has hung, the node sends a probe ahead of money, and a probe leaves no doubt.
test("the advice for a payment in doubt is not to pay again", async (t) => {
  const page = await payPage(t);
  await payHungReceiver(t, page, { amount: "15" });
  const order = await eventually(async () => {
    const [{ order, attempts }] = (await amina.call("GET", "/payments")).payments;
    assert.ok(attempts > 0, "nothing has left yet");
    return order;
  });
  await west.call("POST", `/v1/accounts/amina/payments/${order.key}/abandon`);
  await shown(page, "#outbox", /15\.00 USD is in doubt\. Do not pay again/);
  await screenshot(page, "in-doubt");
});

test("two tabs both show how a payment ended within 40 s, and neither pays it again", async (t) => {
  const [first, before] = [await payPage(t), await amina.balance()];
  const second = await first.context().newPage();
  await second.goto(link);
  await fill(second, { to: bruno.address, amount: "30" });
  await press(second, "Get a quote");
  await shown(second, "#confirm");
  const wake = await payHungReceiver(t, first, { amount: "30" });
  await shown(second, "#outbox", "still pending");
  await press(second, "Pay 30.00");
  await shown(second, "#outcome", "Nothing was sent");
  wake();
  await shown(first, "#outcome", "Paid 30.00 USD");
  for (const page of [first, second]) await shown(page, "#outbox", "Paid 30.00 USD");
  await screenshot(second, "second-tab");
  await pay(second, { amount: "30" });
  await shown(second, "#outcome", "Nothing was sent");
  assert.equal(before - (await amina.balance()), units("30"));
  await press(second, "Dismiss");
  await first.locator("#outbox").waitFor({ state: "hidden" });
});

// A standby's console has another origin, so it shares no storage with the primary's, just as another browser.
test("a console that did not send a pending payment does not pay it again", async (t) => {
  const [first, second, before] = [await payPage(t), await payPage(t), await amina.balance()];
  const wake = await payHungReceiver(t, first, { amount: "31" });
  await pay(second, { to: bruno.address, amount: "31" });
  await shown(second, "dialog", /The same amount is still on its way.*console-/);
  await press(second, "Cancel");
  wake();
  await shown(first, "#outbox", "Paid 31.00 USD");
  assert.equal(before - (await amina.balance()), units("31"));
  await press(second, "Get a quote");
  await shown(second, "#confirm");
});

test("a card that another tab saw stays, though the payment was never pending", async (t) => {
  const first = await payPage(t);
  const second = await first.context().newPage();
  await second.goto(link);
  const letGo = await holdBack(first, "**/payments");
  await pay(first, { to: dora.address, amount: "2" });
  await shown(second, "#outbox", "Payment of 2.00 USD");
  for (let count = 0; count < 2; count++) await first.waitForRequest("**/history*");
  letGo();
  await shown(first, "#outcome", "Paid 2.00 USD");
  await shown(second, "#outbox", "Paid 2.00 USD");
});

test("a payment that fails after Back says so on the page that is open", async (t) => {
  const page = await operatorsPage(t);
  const letGo = await holdBack(page, "**/payments");
  await quotable();
  const { address: to } = await east.openAccount("gone", { method: KES });
  await pay(page, { account: "amina", to, amount: "1" });
  await east.call("DELETE", "/v1/accounts/gone");
  await page.goBack();
  await shown(page, "#tiles");
  letGo();
  await page.locator("#outcome", { hasText: "failed" }).waitFor({ state: "attached" });
  await shown(page, "#outbox", /The payment is failed.*Dismiss/);
});

test("a search finds a pending payment, and follows it to its end", async (t) => {
  const [page, elsewhere] = [await payPage(t), await payPage(t)];
  const wake = await payHungReceiver(t, page, { amount: "4", memo: "School fees" });
  await fill(elsewhere, { text: "school" });
  await press(elsewhere, "Search");
  await elsewhere.locator("#history", { hasText: "Searching" }).waitFor({ state: "detached" });
  assert.match(
    await elsewhere.locator("#history tbody").textContent({ timeout: 1000 }),
    /pendingSchool fees/,
  );
  wake();
  await shown(elsewhere, "#history tr", /completeSchool fees/);
  assert.equal(await elsewhere.locator("#history tbody tr").count(), 1);
  await fill(elsewhere, { text: "" });
  await shown(elsewhere, "#history tr", "Credit");
});

test("a search finds a receiver as its row names it", async (t) => {
  await amina.call("POST", "/payments", { key: "near", to: dora.address, amount: "1", memo: "for dora" });
  await quotable();
  await amina.call("POST", "/payments", { key: "far", to: bruno.address, amount: "1", memo: "not dora" });
  const page = await payPage(t);
  await fill(page, { text: "dora at this node" });
  await press(page, "Search");
  await shown(page, "#history", "for dora");
  assert.doesNotMatch(await page.locator("#history").textContent(), /not dora/);
});

test("the advice for a payment that stopped partway names the rest", async (t) => {
  await quotable();
  const small = await east.openAccount("small", { method: KES, ceiling: "15000" });
  const order = {
    key: "part",
    to: small.address,
    amount: "200",
    mode: "streamed",
    packet: "10",
    timeout_s: 5,
  };
  const { state, sent } = await amina.call("POST", "/payments", { ...order, memo: "partly" });
  assert.equal(state, "partial");
  const page = await payPage(t);
  await page.locator("#history tr", { hasText: "partly" }).getByRole("button").click();
  await shown(page, "dialog", "Do not pay all of it again");
  const [, rest] = (await page.locator("dialog").textContent()).match(/only ([\d.]+) USD is left to pay/);
  assert.equal(units(rest), units("200") - units(sent));
});

test("an outcome does not stay beside another order", async (t) => {
  const page = await payPage(t);
  await pay(page, { to: dora.address, amount: "3" });
  await shown(page, "#outcome", "Paid 3.00 USD");
  await fill(page, { amount: "999" });
  assert.equal(await page.locator("#outcome").textContent(), "");
});

test("at any slippage the fee that is shown is paid, and the quote expires", async (t) => {
  const [page, before] = [await payPage(t), await dora.balance()];
  await page.locator("[name=slippage]").selectOption("30000");
  await fill(page, { to: dora.address, amount: "10" });
  await press(page, "Get a quote");
  await shown(page, "#quote", /at least 9\.70 USD.*Fee, includednone/);
  await west.call("PUT", "/v1/accounts/amina/fee", { share_ppm: 25_000, credit_to: "main" });
  t.after(() => west.call("DELETE", "/v1/accounts/amina/fee"));
  const quote = await page.locator("#quote").textContent();
  await press(page, "Pay 10.00");
  await shown(page, "#outcome", "Paid 10.00 USD");
  assert.equal((await dora.balance()) - before, units("10"));
  assert.match(quote, /Good until/);
  const [{ sent }] = (await amina.call("GET", "/history?limit=1&kind=sent")).entries;
  assert.deepEqual([sent.minimum, sent.order.quote.slice(0, 2)], ["9.70", "q_"]);
});

test("a typo gets advice in the words of the form, before there is a Pay button", async (t) => {
  const name = randomUUID().slice(0, 8);
  const poor = await west.openAccount(name, { method: USD });
  const page = await open(t, browser, `${west.url}/console/#account=${name}&token=${poor.token}`);
  await shown(page, "#balances .tile", /USD@york0\.00/);
  const refused = async (order, advice) => {
    await fill(page, { to: dora.address, amount: "5", memo: "", ...order });
    await press(page, "Get a quote");
    await shown(page, "#outcome", advice);
    assert.ok(await page.locator("#confirm").isHidden());
  };
  await refused({ to: bruno.address.replace("KES", "KSE") }, "check the address and its currency");
  await refused({ to: bruno.address.replace("tallow", "talow") }, "check the address, which has the form");
  await refused(
    { to: bruno.address.replace(east.id, east.id.slice(1)) },
    "check the address, which has the form",
  );
  await refused({ amount: "1,000" }, /^No quote: "1,000"/);
  await refused({ memo: "ж".repeat(200) }, "shorten the memo");
  await refused({}, "the account has only 0.00 USD");
  await west.call("PUT", `/v1/accounts/${name}/freeze`, { frozen: true });
  await refused({}, "the account is frozen");
});
