// What a customer or a clerk reads on the Pay page, and what its browser keeps.

import assert from "node:assert/strict";
import { test } from "node:test";
import { centreOf, confirm, fill, open, pay, PHONE, press, setUpCorridor, shown } from "./support.js";

const { browser, west, east, amina, bruno } = await setUpCorridor();
await east.call("PUT", "/v1/accounts/bruno/paying-out", { pays_out: true });

const linkOf = (node, { name, token }) => `${node.url}/console/#account=${name}&token=${token}`;
const sendersPage = (t) => open(t, browser, linkOf(west, amina));
const clerksPage = (t, options) => open(t, browser, linkOf(east, bruno), options);
const remit = (name) =>
  amina.call("POST", "/payments", {
    key: `key-${name}`,
    memo: "rent",
    to: bruno.address,
    amount: "3.0123",
    payee: { name },
  });
const decide = ({ id }, step, body) => bruno.call("POST", `/remittances/${id}/${step}`, body);
const takeButton = (page, hasText) =>
  page.locator("#remittances tr", { hasText }).getByRole("button", { name: "Take" });

async function payOut(payment, reference) {
  await decide(payment, "take", { key: "another" });
  await decide(payment, "paid-out", { reference });
}

test("on a phone, a remittance that goes moves no other under the finger", async (t) => {
  const first = await remit("First");
  for (const name of ["Second", "Third", "Fourth"]) await remit(name);
  const page = await clerksPage(t, { ...PHONE, hasTouch: true, isMobile: true });
  await shown(page, "#history tr", "rent");
  await takeButton(page, "Second").scrollIntoViewIfNeeded();
  const spot = await centreOf(takeButton(page, "Second"));
  await amina.call("POST", `/payments/${first.order.key}/cancel`);
  await page.locator("#remittances tr:not(.gone)", { hasText: "First" }).waitFor({ state: "detached" });
  await page.touchscreen.tap(...spot);
  assert.match(await page.locator("dialog[open]").innerText(), /Take[^]*Second/);
  await page.locator("#remittances .gone").waitFor({ state: "detached" });
});

test("a tab that is still signed in stores nothing that another's sign-out has removed", async (t) => {
  const page = await sendersPage(t);
  await pay(page, { to: bruno.address, amount: "7", memo: "private", payee_name: "Juma" });
  await shown(page, "#outcome", "Paid 7.00");
  await page.reload();
  await shown(page, "#outbox", "private");
  const other = await page.context().newPage();
  await other.goto(linkOf(west, amina));
  await shown(other, "#outbox", "private");
  await press(page, "Sign out");
  await shown(page, "#sign-in");
  await other.waitForResponse(/payments\/console-/);
  await shown(other, "#outbox", /private.*Paid 7\.00/);
  await other.close();
  const stored = await page.evaluate(() => JSON.stringify(localStorage));
  assert.match(stored, /console-\d+/);
  assert.doesNotMatch(stored, /amina|bruno|private|Juma/);
});

test("the Pay button says so when there is no such payee", async (t) => {
  await east.call("PUT", "/v1/accounts/bruno/holder", { holder: "Bruno Otieno" });
  const page = await sendersPage(t);
  for (const [name, words] of [
    ["Zed", /anyway.*no such payee/],
    ["Bruno Otieno", /^Pay 2\.00 USD$/],
  ]) {
    await fill(page, { to: bruno.address, amount: "2", payee_name: name });
    await press(page, "Get a quote");
    await shown(page, "#confirm");
    assert.match(await page.locator("#confirm").innerText(), words);
  }
});

test("the rows of a remittance and of its return have its payee and memo, and not its key", async (t) => {
  await decide(await remit("Wanjiru"), "returned", { reason: "not collected" });
  const page = await sendersPage(t);
  await shown(page, "#history tr", /Return complete/);
  assert.doesNotMatch(await page.locator("#history").innerText(), /key-Wanjiru/);
  for (const words of [/WanjiruReturn completerent/, /WanjiruSent/]) await shown(page, "#history tr", words);
});

test("a history stays in the order of its times when a status changes", async (t) => {
  const early = await remit("Early");
  for (const step of [() => remit("Late"), () => payOut(early, "cash")]) {
    await new Promise((resolve) => setTimeout(resolve, 1100));
    await step();
  }
  const page = await sendersPage(t);
  await shown(page, "#history tr", "paid out");
  const cells = await page.locator("#history td:first-child > span").allInnerTexts();
  const today = new Date().toLocaleDateString("en-CA");
  const [top, next] = cells.map((time) => (time.includes(" ") ? time : `${today} ${time}`));
  assert.ok(top > next, `${cells}`);
});

test("both ends find a remittance by its payout's reference", async (t) => {
  await payOut(await remit("Achieng"), "MPESA-QX7");
  for (const page of [await sendersPage(t), await clerksPage(t)]) {
    await shown(page, "#history tr", "paid out");
    await page.locator("#search [name=text]").fill("mpesa-qx7");
    await page.keyboard.press("Enter");
    await shown(page, "#history tr", "paid out");
    assert.equal(await page.locator("#history tbody tr").count(), 1);
  }
});

test("a clerk is asked for whole cents", async (t) => {
  await remit("Otieno");
  const page = await clerksPage(t);
  await takeButton(page, "Otieno").click();
  assert.match(await page.locator("dialog h2").innerText(), /^Take \d+\.\d\d KES$/);
});

test("the second clerk is told that someone else has taken it", async (t) => {
  const [payment, page] = [await remit("Njeri"), await clerksPage(t)];
  await takeButton(page, "Njeri").click();
  await decide(payment, "take", { key: "another" });
  await confirm(page, "Take");
  assert.match(await page.locator("dialog .bad").innerText(), /taken by someone else.*Hand nothing over/);
});
