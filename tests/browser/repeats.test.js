// The node sees every tab and device, so it is the one that asks before the same order is paid again.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";
import { units, USD } from "../interop/support/mesh.js";
import { eventually, kill } from "../interop/support/processes.js";
import { confirm, fill, hang, open, pay, press, screenshot, setUpCorridor, shown } from "./support.js";

const { browser, west, east, amina, bruno } = await setUpCorridor();
const dora = await west.openAccount("dora", { method: USD });

const link = `${west.url}/console/#account=amina&token=${amina.token}`;
const spentSince = async (before) => before - (await amina.balance());

async function quoted(page, order) {
  await shown(page, "#balances", "Account amina");
  await fill(page, order);
  await press(page, "Get a quote");
  await shown(page, "#confirm");
  return page;
}

test("an order that was quoted in two tabs is paid again only once the repeat is confirmed", async (t) => {
  const [order, before] = [{ to: dora.address, amount: "11" }, await amina.balance()];
  const first = await quoted(await open(t, browser, link), order);
  const second = await first.context().newPage();
  await second.goto(link);
  await quoted(second, order);
  await second.evaluate(() => Object.defineProperty(document, "hidden", { value: true, configurable: true }));
  await press(first, "Pay 11.00");
  await shown(first, "#outcome", "Paid 11.00 USD");
  await second.evaluate(() => Object.defineProperty(document, "hidden", { value: false }));

  await press(second, "Pay 11.00");
  await shown(second, "dialog", /The same amount has just gone.*dora at this node.*Paid 11\.00 USD/);
  await screenshot(second, "repeat");
  await second.keyboard.press("Enter");
  await shown(second, "#outcome", "Nothing was sent");
  assert.equal(await spentSince(before), units("11"));

  await pay(second, order);
  await confirm(second, "Pay again");
  await shown(second, "#outcome", "Paid 11.00 USD");
  assert.equal(await spentSince(before), units("22"));
});

test("two browsers that each have a quote do not both pay a receiver that is paused", async (t) => {
  const [order, before] = [{ to: bruno.address, amount: "12" }, await amina.balance()];
  const pages = [await open(t, browser, link), await open(t, browser, link)];
  for (const page of pages) await quoted(page, order);
  const wake = hang(t, east.children.at(-1));
  await press(pages[0], "Pay 12.00");
  await shown(pages[0], "#outbox", "still pending");
  await press(pages[1], "Pay 12.00");
  await shown(pages[1], "dialog", "The same amount is still on its way");
  wake();
  await shown(pages[0], "#outcome", "Paid 12.00 USD");
  assert.equal(await spentSince(before), units("12"));
});

test("a reload just after Pay shows the outcome, and typing the order again asks first", async (t) => {
  const [order, before] = [{ to: dora.address, amount: "13" }, await amina.balance()];
  const page = await quoted(await open(t, browser, link), order);
  await press(page, "Pay 13.00");
  await shown(page, "#outcome", "Paid 13.00 USD");
  await page.reload();
  await shown(page, "#outbox", "Paid 13.00 USD");
  await press(page, "Dismiss");
  await pay(page, order);
  await shown(page, "dialog", "The same amount has just gone");
  assert.equal(await spentSince(before), units("13"));
});

test("an order that was sent too late for its quote is said to have paid nothing", async (t) => {
  const page = await quoted(await open(t, browser, link), { to: dora.address, amount: "14" });
  await page.route("**/payments", (route) => route.abort(), { times: 1 });
  await press(page, "Pay 14.00");
  await shown(page, "#outbox", "The outcome is unknown");
  // A quote lasts five minutes, so this stands in for the node.
  const error = {
    code: "invalid",
    cause: "quote_expired",
    message: "the quote has expired: ask for a new one",
  };
  await page.route("**/payments", (route) => route.fulfill({ status: 400, json: { error } }));
  await press(page, "Send again");
  await shown(page, "#outbox", "nothing has been paid: the quote has expired");
  await press(page, "Dismiss");
  await page.locator("#outbox").waitFor({ state: "hidden" });
});

test("a payment into the balance that it leaves is refused, and costs no fee", async (t) => {
  await west.call("PUT", "/v1/accounts/amina/fee", { share_ppm: 25_000, credit_to: "main" });
  t.after(() => west.call("DELETE", "/v1/accounts/amina/fee"));
  const [page, before] = [await open(t, browser, link), await amina.balance()];
  await shown(page, "#balances", "Account amina");
  for (const to of [amina.address, USD]) {
    await fill(page, { to, amount: "15" });
    await press(page, "Get a quote");
    await shown(page, "#outcome", "No quote: it would come back to the same balance");
    await assert.rejects(
      amina.call("POST", "/payments", { key: randomUUID(), to, amount: "15" }),
      /same balance/,
    );
  }
  assert.equal(await spentSince(before), 0n);
});

test("of many checked requests at once one is paid, and a restart forgets nothing", async () => {
  const before = await amina.balance();
  const send = (key, check) =>
    amina.call("POST", "/payments", { key, to: dora.address, amount: "16", repeat_check: check });
  async function race(check) {
    const tries = await Promise.allSettled(Array.from({ length: 20 }, () => send(randomUUID(), check)));
    const paid = tries.flatMap(({ value }) => value ?? []);
    assert.equal(paid.length, 1);
    return paid[0].order.key;
  }
  const first = await race({});
  await race({ confirmed: first });
  await kill(west.children.at(-1));
  await west.start();
  await eventually(() => assert.rejects(send(randomUUID(), {}), /the same amount has just gone/));
  assert.equal((await send(first, {})).state, "complete");
  assert.equal(await spentSince(before), units("32"));
  assert.equal((await send(randomUUID(), undefined)).state, "complete");
});
