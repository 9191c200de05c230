// A press acts on what was on screen when it began, and a dialog tells the truth about what it has sent.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { KES, units, USD } from "../interop/support/mesh.js";
import { eventually } from "../interop/support/processes.js";
import {
  centreOf,
  confirm,
  goTo,
  holdBack,
  open,
  pay,
  press,
  screenshot,
  setUpCorridor,
  shown,
} from "./support.js";

const { browser, west, maker, east, amina, bruno } = await setUpCorridor();
const payer = await east.openAccount("payer", { method: KES }, "100000");
await east.call("PUT", "/v1/accounts/bruno/screening", { screened: true });

const TABLET = { viewport: { width: 768, height: 1024 } };

async function pageOf(t, node, name, options = {}) {
  const page = await open(t, browser, `${node.url}/console/#token=${node.token}`, options);
  await goTo(page, name);
  return page;
}

const held = async () => (await east.call("GET", "/v1/reviews")).reviews;
const release = ({ id }) => east.call("POST", `/v1/accounts/bruno/reviews/${id}/release`);
const buttonOf = (page, text, name) =>
  page.locator("#reviews tr", { hasText: text }).getByRole("button", { name });
const isAsking = (page) => page.locator("dialog").isVisible();

/** Equal payments from these payers, and nothing else, are then held. @param {string[]} names */
async function hold(names) {
  for (const review of await held()) await release(review);
  for (const name of names) {
    await payer.call("POST", "/payments", {
      key: randomUUID(),
      to: bruno.address,
      amount: "500",
      payer: { name },
    });
    // Reviews of one millisecond have no order.
    await sleep(2);
  }
  return held();
}
const payers = (count) => Array.from({ length: count }, (_, index) => `Payer ${10 + index}`);

/** Until the page has drawn an answer that it asked for after this call. */
async function refreshed(page) {
  for (let count = 0; count < 2; count++) await page.waitForRequest("**/v1/status*");
}

test("a refresh between mouse down and mouse up releases no other payment", async (t) => {
  const [good] = await hold(["Good Payer", "Sanctioned Person"]);
  const page = await pageOf(t, east, "Accounts");
  await buttonOf(page, "Good Payer", "Release").hover();
  await page.mouse.down();
  await release(good);
  await refreshed(page);
  await screenshot(page, "gone-row");
  await page.mouse.up();
  assert.equal(await isAsking(page), false);

  await page.mouse.move(0, 0);
  await page.locator("#reviews tr", { hasText: "Good Payer" }).waitFor({ state: "detached" });
  await buttonOf(page, "Sanctioned Person", "Release").click();
  const [{ id }] = await held();
  await shown(page, "dialog", new RegExp(`Release 500.00 KES.*bruno.*Sanctioned Person.*${id}`));
  await screenshot(page, "release");
});

test("a double click on a row's button does not answer the question, at a width of 768", async (t) => {
  await hold(payers(20));
  const page = await pageOf(t, east, "Accounts", TABLET);
  // Whatever the fonts, the page is scrolled until a row's button lies where the dialog's will.
  await page.locator("#accounts-page").evaluate((main) => (main.style.paddingBlock = "50vh"));
  await buttonOf(page, "Payer 15", "Release").click();
  const answer = await page.locator("dialog .primary").boundingBox();
  await page.keyboard.press("Escape");
  const row = await buttonOf(page, "Payer 15", "Release").boundingBox();
  await page.evaluate((by) => scrollBy(0, by), row.y - answer.y);
  const [left, right] = [Math.max(row.x, answer.x), Math.min(row.x + row.width, answer.x + answer.width)];
  assert.ok(right - left > 4, "the buttons overlap");
  const spot = [(left + right) / 2, answer.y + row.height / 2];

  await page.mouse.dblclick(...spot);
  await refreshed(page);
  assert.equal((await held()).length, 20);
  await shown(page, "dialog", "Payer 15");
  await screenshot(page, "tablet");

  // The second click comes once the dialog has closed, and finds a row's button.
  await page.mouse.down();
  await page.mouse.up();
  await page.locator("dialog").waitFor({ state: "hidden" });
  await refreshed(page);
  assert.equal(await page.evaluate(([x, y]) => document.elementFromPoint(x, y).textContent, spot), "Release");
  await page.mouse.down({ clickCount: 2 });
  await page.mouse.up({ clickCount: 2 });
  assert.equal(await isAsking(page), false);
  assert.deepEqual(
    (await held()).map((review) => review.payer.name),
    payers(20).toSpliced(5, 1),
  );
});

test("rows keep their places under the pointer, and are sorted again once it has left", async (t) => {
  const setCap = (cap) =>
    maker.call("PUT", `/v1/peers/west/lanes/${USD}`, { hold: "10000", cap, largest_packet: "100" });
  await setCap("9000");
  const page = await pageOf(t, maker, "Peers");
  await shown(page, "#totals tr:first-child", "east");
  await page.getByRole("button", { name: "Freeze east" }).hover();
  await setCap("300");
  await shown(page, "#totals tr", /west.*9\d%/);
  await page.mouse.down();
  await page.mouse.up();
  assert.equal(await page.locator("dialog h2").textContent(), "Freeze peer east");
  await page.keyboard.press("Escape");
  await page.mouse.move(0, 0);
  await shown(page, "#totals tr:first-child", "west");
  await setCap("5000");
});

test("a press that began on Freeze does not end on Unfreeze", async (t) => {
  const page = await pageOf(t, west, "Accounts");
  await page.getByRole("button", { name: "Freeze probe" }).hover();
  await page.mouse.down();
  await west.call("PUT", "/v1/accounts/probe/freeze", { frozen: true });
  await shown(page, "#account-list button", "Unfreeze");
  await page.mouse.up();
  assert.equal(await isAsking(page), false);
});

test("a double click on Dismiss does not send the payment below", async (t) => {
  const page = await pageOf(t, west, "Pay");
  await page.route("**/payments", (route) => route.fetch().then(() => route.abort()), { times: 1 });
  // A look-up that overtook the lost answer would leave nothing to dismiss.
  await page.route("**/payments/*", (route) => route.abort());
  await pay(page, { account: "amina", to: payer.address, amount: "1" });
  await shown(page, "#outbox", "The outcome is unknown");
  await page.unroute("**/payments/*");
  await shown(page, "#outbox button", "Dismiss");
  let sent = 0;
  await page.route("**/payments", (route) => route.fulfill({ status: 502 }).then(() => sent++));
  await pay(page, { to: bruno.address, amount: "9" });
  await shown(page, "#outbox", "the server answered 502");
  await page.getByRole("button", { name: "Dismiss" }).dblclick();
  await refreshed(page);
  assert.deepEqual([sent, await page.locator("#outbox .card").count()], [1, 1]);
});

test("a review that grows under its dialog is not released until the new amount has been seen", async (t) => {
  await hold([]);
  const limits = { hold: "10000", cap: "5000", largest_packet: "100" };
  const setCount = (count) => west.call("PUT", `/v1/peers/maker/lanes/${USD}`, { ...limits, count });
  const [page, before] = [await pageOf(t, east, "Accounts"), await bruno.balance()];
  await setCount(8);
  t.after(() => west.call("PUT", `/v1/peers/maker/lanes/${USD}`, limits));
  // The page is kept at the first answer that lists the review, however soon the rest arrives.
  const order = {
    key: "stream",
    to: bruno.address,
    amount: "100",
    mode: "streamed",
    packet: "0.1",
    timeout_s: 120,
  };
  await amina.call("POST", "/payments?wait_s=0", order);
  const early = await eventually(async () => (await held())[0] ?? assert.fail("nothing is held"));
  await page.route("**/v1/reviews?*", (route) => route.fulfill({ json: { reviews: [early], next: null } }));
  await page.locator("#reviews").getByRole("button", { name: "Release" }).click();
  const { delivered } = await amina.call("POST", "/payments?wait_s=120", order);
  assert.ok(units(early.amount) < units(delivered));
  await eventually(async () => assert.equal((await held())[0].is_arriving, false));

  await confirm(page, "Release");
  await page.locator("dialog:not([open]), dialog p.warn").waitFor({ state: "attached" });
  assert.equal(await bruno.balance(), before);
  await screenshot(page, "grown");
  await shown(page, "#reviews", "more may come");
  assert.equal((await page.locator("dialog h2").textContent()).replace(",", ""), `Release ${delivered} KES`);
  await confirm(page, "Release");
  await page.locator("dialog").waitFor({ state: "hidden" });
  assert.equal((await bruno.balance()) - before, units(delivered));
});

test("after a confirm the dialog says that it has sent, and offers no Cancel", async (t) => {
  const page = await pageOf(t, west, "Accounts");
  const letGo = await holdBack(page, "**/freeze");
  await press(page, "Freeze amina");
  const cancel = await centreOf(page.getByRole("button", { name: "Cancel" }));
  await confirm(page, "Freeze");
  await page.mouse.click(...cancel);
  for (let count = 0; count < 3; count++) await page.keyboard.press("Escape");
  await shown(page, "dialog", "It has been sent");
  assert.equal(await page.locator("dialog button:enabled").count(), 0);
  await screenshot(page, "sending");
  letGo();
  await page.locator("dialog").waitFor({ state: "hidden" });
  await shown(page, "#account-list tr", /aminafrozen/);

  await page.route("**/freeze?was=*", (route) => route.fetch().then(() => route.abort()));
  await press(page, "Unfreeze amina");
  await confirm(page, "Unfreeze");
  await shown(page, "dialog", /It may have been done.*CloseUnfreeze$/);
});

test("a payment that has no return address is returned to one that is typed", async (t) => {
  await hold(["Anonymous"]);
  const [page, before] = [await pageOf(t, east, "Accounts"), await payer.balance()];
  await shown(page, "#account-list tr", /bruno.*500\.00 held for review/);
  await buttonOf(page, "Anonymous", "Return").click();
  await page.getByLabel("Return address").fill(payer.address);
  await screenshot(page, "return");
  await confirm(page, "Return");
  await page.locator("dialog").waitFor({ state: "hidden" });
  assert.equal((await payer.balance()) - before, units("500"));
});

test("a return that fails says so, and its dialog can then send it elsewhere, once", async (t) => {
  const [{ id }] = await hold(["Mistyped"]);
  const [page, before] = [await pageOf(t, east, "Accounts"), await payer.balance()];
  await buttonOf(page, "Mistyped", "Return").click();
  await shown(page, "dialog", new RegExp(`Return 500.00 KES.*bruno.*Mistyped.*${id}`));
  await page.getByLabel("Return address").fill(`${payer.address}x`);
  await confirm(page, "Return");
  await shown(page, "dialog", /The payment back is failed.*no such account/);
  await shown(page, "#reviews tr", /returning.*Mistyped/);
  assert.equal(await buttonOf(page, "Mistyped", "Release").count(), 0);

  await page.getByLabel("Return address").fill(payer.address);
  await page.getByLabel("The least that must arrive").fill("501");
  await confirm(page, "Return");
  await shown(page, "dialog", /The payment back is failed.*minimum/);
  assert.equal(await payer.balance(), before);

  await page.getByLabel("The least that must arrive").fill("500");
  await confirm(page, "Return");
  await page.locator("dialog").waitFor({ state: "hidden" });
  assert.deepEqual([(await payer.balance()) - before, await held()], [units("500"), []]);
});

test("every held payment can be reached", async (t) => {
  await hold(payers(30));
  const page = await pageOf(t, east, "Accounts");
  await press(page, "Newer");
  await buttonOf(page, "Payer 39", "Release").click();
  await confirm(page, "Release");
  await page.locator("dialog").waitFor({ state: "hidden" });
  assert.deepEqual(
    (await held()).map((review) => review.payer.name),
    payers(29),
  );
  await press(page, "Older");
  await shown(page, "#reviews", "Payer 10");
});
