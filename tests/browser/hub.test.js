// A hub's day in its console.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { appendFileSync } from "node:fs";
import { test } from "node:test";
import { units, USD } from "../interop/support/mesh.js";
import { eventually, freePorts, HOST } from "../interop/support/processes.js";
import {
  assertFits,
  assertStaysText,
  confirm,
  fill,
  goTo,
  HOSTILE,
  open,
  PHONE,
  press,
  screenshot,
  setUp,
  shown,
  TALLOW,
} from "./support.js";

const { mesh, browser } = await setUp();
const [hub, address] = [await mesh.addHub(USD), `${HOST}:${await freePorts(1)}`];
const { token } = hub.ledger("token", "add", "clerk");
await hub.stop();
appendFileSync(hub.config, `[monitor]\nlisten = "${address}"\ntoken = "only-for-the-metrics"\n`);
hub.start();
const node = await mesh.addNode("west", [hub]);
const amina = await node.openAccount("amina", { method: USD }, "500");
const ann = JSON.parse(execFileSync(TALLOW, ["ledger", "token", "new", "--json"]));

const pageOf = (t, as, options) => open(t, browser, `http://${address}/console/#token=${as}`, options);
const withdraw = (amount) => node.call("POST", "/v1/accounts/amina/withdrawals", { key: amount, amount });

async function settle(page, hasText, verb, values) {
  await page.locator("#withdrawals tr", { hasText }).getByRole("button", { name: verb }).click();
  await fill(page, values);
  await confirm(page, verb);
}

test("the metrics' token does not open the console", async (t) => {
  await shown(await pageOf(t, "only-for-the-metrics"), "#complaint", "does not open");
});

test("a clerk names a member, settles its withdrawals, closes the day and gets its signed statement", async (t) => {
  const page = await pageOf(t, token);
  await goTo(page, "Members");
  await press(page, "Name");
  await fill(page, { name: "west-ltd" });
  await confirm(page, "Save");
  await shown(page, "#member-list", "west-ltd");

  await withdraw("30");
  await withdraw("70");
  assert.throws(() =>
    hub.ledger("deposit", "west-ltd", "5", "USD", "--customer", "nobody", "--key", HOSTILE),
  );
  await goTo(page, "Day");
  await shown(page, "#withdrawals h2", "105.00 USD");
  await assertStaysText(page, "#withdrawals");
  await screenshot(page, "hub");
  await settle(page, "30.00", "Confirm", { reference: "123.456" });
  await settle(page, "70.00", "Fail", { reason: "account closed" });
  await shown(page, "#withdrawals h2", /pay5\.00 USD/);
  await eventually(async () => assert.equal(await amina.balance(), units("470")));

  await press(page, "Close a day");
  await confirm(page, "Close the day");
  await shown(page, "#days", /9,999,970\.00.*5\.00.*9,999,975\.00 USD/);
  await goTo(page, "Members");
  await page
    .locator("#member-list tr", { hasText: "west-ltd" })
    .getByRole("button", { name: "Statement" })
    .click();
  const [download] = await Promise.all([page.waitForEvent("download"), confirm(page, "Download")]);
  assert.match(
    String(execFileSync(TALLOW, ["verify", await download.path()])),
    /failed: account closed[^]*9999970\.00/,
  );
});

test("a member that a colleague has renamed is not renamed unseen", async (t) => {
  const pages = [await pageOf(t, token), await pageOf(t, token)];
  for (const [page, name] of [
    [pages[0], "west-inc"],
    [pages[1], "west-ltd2"],
  ]) {
    await goTo(page, "Members");
    await page
      .locator("#member-list tr", { hasText: "west-ltd" })
      .getByRole("button", { name: "Name" })
      .click();
    await fill(page, { name });
  }
  for (const page of pages) {
    await confirm(page, "Save");
    await shown(page, "#member-list", "west-inc");
  }
  await shown(pages[1], "dialog", "it was west-ltd, and is now west-inc");
  await fill(pages[1], { name: "west-ltd" });
  await confirm(pages[1], "Save anyway");
  await shown(pages[0], "#member-list", "west-ltd");
});

test("under a policy a large withdrawal fails only once a second person agrees", async (t) => {
  hub.ledger("token", "add", "ann", "--role", "approver", "--hash", ann.hash);
  hub.ledger("policy", "set");
  await withdraw("200");
  const page = await pageOf(t, token, PHONE);
  await shown(page, "#withdrawals", "200.00");
  await assertFits(page, "a hub's day");
  await settle(page, "200.00", "Fail", { reason: "no such bank" });
  await shown(page, "dialog", "It will be done once it is approved");
  assert.equal(await amina.balance(), units("270"));
  await shown(await pageOf(t, token), "#withdrawals tr", /waits to be given back.*200\.00/);

  const second = await pageOf(t, ann.token);
  await goTo(second, "Approvals");
  await press(second, "Approve");
  await shown(second, "dialog", /200\.00 USD.*west-ltd/);
  await confirm(second, "Approve");
  await eventually(async () => assert.equal(await amina.balance(), units("470")));
});

test("a last page that has been settled steps back to the withdrawals that still wait", async (t) => {
  for (let cents = 10; cents < 60; cents++) await withdraw(`1.${cents}`);
  const page = await pageOf(t, token);
  await press(page, "Next");
  await settle(page, "1.59", "Confirm", { reference: "last" });
  await shown(page, "#withdrawals tr", "1.10");
});

test("a withdrawal that may have been paid has its warning, also where it is confirmed", async (t) => {
  await withdraw("6");
  await withdraw("7");
  const page = await pageOf(t, token);
  await page.route(/\/v1\/withdrawals(\?.*)?$/, async (route) => {
    const json = await (await route.fetch()).json();
    for (const it of json.withdrawals) if (Number(it.amount) === 7) it.note = "may have been paid";
    await route.fulfill({ json });
  });
  const warned = page.locator("#withdrawals tr", { hasText: "may have been paid" });
  await shown(page, "#withdrawals tr", "1.10");
  assert.equal(await warned.count(), 0);
  await press(page, "Next");
  await shown(page, "#withdrawals tr", /may have been paid.*7\.00/);
  await shown(page, "#withdrawals tr", "6.00");
  assert.equal(await warned.count(), 1);
  await warned.getByRole("button", { name: "Confirm" }).click();
  await shown(page, "dialog", /may have been paid.*[0-9a-f]{32}/);
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

for (const [what, dayOf, words] of [
  ["is closed already", ([last]) => last.day, /Nothing was changed.*already closed at .*\d\d:\d\d/],
  [
    "has not begun",
    () => new Date(Date.now() + 86_400_000).toLocaleDateString("sv"),
    /Nothing was changed.*has not begun here/,
  ],
  ["is written in another way", () => "9.1.2027", /year-month-day/],
])
  test(`a day that ${what} is refused in plain words`, async (t) => {
    const page = await pageOf(t, token);
    const days = await (await page.waitForResponse("**/v1/days")).json();
    await press(page, "Close a day");
    await fill(page, { day: dayOf(days) });
    await confirm(page, "Close the day");
    await shown(page, "dialog", words);
  });

test("a withdrawal that another tab has confirmed is failed only as one that came back", async (t) => {
  const [page, other] = [await pageOf(t, token), await pageOf(t, token)];
  await page
    .locator("#withdrawals tr", { hasText: "1.20 USD" })
    .getByRole("button", { name: "Fail" })
    .click();
  await settle(other, "1.20 USD", "Confirm", { reference: "wire 9" });
  await other.locator("dialog").waitFor({ state: "hidden" });
  await fill(page, { reason: "no such account" });
  await confirm(page, "Fail");
  await shown(page, "dialog", /Nothing was changed.*wire 9/);
  assert.doesNotMatch(await page.locator("dialog").innerText(), /--came-back/);
  await confirm(page, "It came back");
  await shown(page, "dialog", "It will be done once it is approved");
});

test("a member is found by its key, or by the start that its row shows", async (t) => {
  for (const typed of [node.key, node.key.slice(0, 8)]) {
    const page = await pageOf(t, token);
    await goTo(page, "Members");
    await page.getByLabel("Find a member").fill("nobody");
    await shown(page, "#member-list", "No member");
    await page.getByLabel("Find a member").fill(typed);
    await shown(page, "#member-list", "west-ltd");
  }
});

test("a withdrawal that is confirmed while its failure waits is not given back as well", async (t) => {
  const [page, before] = [await pageOf(t, token), await amina.balance()];
  await settle(page, "1.21 USD", "Fail", { reason: "no such bank" });
  await shown(page, "dialog", "once it is approved");
  await confirm(page, "Close");
  await settle(page, /waits to be given back.*1\.21 USD/, "Confirm", { reference: "paid after all" });
  await page.locator("dialog").waitFor({ state: "hidden" });
  const second = await pageOf(t, ann.token);
  await goTo(second, "Approvals");
  const row = second.locator("#approval-list tr", { hasText: "1.21 USD" });
  await row.getByRole("button", { name: "Approve" }).click();
  const [answer] = await Promise.all([second.waitForResponse(/approve$/), confirm(second, "Approve")]);
  assert.deepEqual([answer.ok(), await amina.balance()], [false, before]);
});
