// What the operator aims at or types is what is acted on, whatever changes meanwhile.

import assert from "node:assert/strict";
import { randomInt, randomUUID } from "node:crypto";
import { test } from "node:test";
import { KES, units, USD } from "../interop/support/mesh.js";
import { eventually } from "../interop/support/processes.js";
import { centreOf, confirm, goTo, open, screenshot, setUpCorridor, shown } from "./support.js";

const { browser, west, maker, east, amina, bruno } = await setUpCorridor();
const payer = await east.openAccount("payer", { method: KES }, "100000");
const other = await east.openAccount("other", { method: KES });
await east.call("PUT", "/v1/accounts/bruno/screening", { screened: true });

async function pageOf(t, node, name) {
  const page = await open(t, browser, `${node.url}/console/#token=${node.token}`);
  await goTo(page, name);
  return page;
}

const held = async () => (await east.call("GET", "/v1/reviews")).reviews;
const decide = ({ id }, action) => east.call("POST", `/v1/accounts/bruno/reviews/${id}/${action}`);
const releaseAll = async () => Promise.all((await held()).map((review) => decide(review, "release")));
const hold = (name) =>
  payer.call("POST", "/payments", {
    key: randomUUID(),
    to: bruno.address,
    amount: "500",
    payer: { name },
    refundable: true,
  });
const buttonOf = (page, text, name) => page.locator("tr", { hasText: text }).getByRole("button", { name });

async function clickInPlace(page) {
  await page.mouse.down();
  await page.mouse.up();
}

test("a banner that comes or goes moves no neighbour's Release under the pointer", async (t) => {
  t.after(releaseAll);
  for (const name of ["First", "Second", "Third"]) await hold(name);
  const page = await pageOf(t, east, "Accounts");
  let problems = [];
  await page.route("**/v1/status*", async (route) =>
    route.fulfill({ json: { ...(await (await route.fetch()).json()), problems } }),
  );
  for (const next of [["hub nairobi is down"], []]) {
    await buttonOf(page, "Second", "Release").hover();
    problems = next;
    await page.locator("#problems p").waitFor({ state: next.length > 0 ? "visible" : "detached" });
    await screenshot(page, `banner-${next.length}`);
    await clickInPlace(page);
    assert.match(await page.locator("dialog").innerText(), /Second/);
    await page.keyboard.press("Escape");
  }
  await page.unrouteAll({ behavior: "wait" });
});

test("a held payment that comes or goes moves no neighbour's Freeze under the pointer", async (t) => {
  const page = await pageOf(t, east, "Accounts");
  for (const [change, state] of [
    [() => hold("Late"), "visible"],
    [releaseAll, "detached"],
  ]) {
    await page.getByRole("button", { name: "Freeze payer" }).hover();
    await change();
    await page.locator("#reviews table").waitFor({ state });
    await screenshot(page, `held-${state}`);
    await clickInPlace(page);
    assert.equal(await page.locator("dialog h2").innerText(), "Freeze account payer");
    await page.keyboard.press("Escape");
  }
});

test("when the last held payment goes, the button that takes its place is not pressed", async (t) => {
  await hold("Last");
  const page = await pageOf(t, east, "Accounts");
  const spot = await centreOf(buttonOf(page, "Last", "Return"));
  await page.mouse.move(...spot);
  await releaseAll();
  await page.locator("#reviews table").waitFor({ state: "detached" });
  // Whatever the fonts, an account's button is then brought there.
  const [, y] = await centreOf(page.getByRole("button", { name: "Stop screening bruno" }));
  await page.locator("#account-list").evaluate((list, by) => (list.style.marginTop = `${by}px`), spot[1] - y);
  assert.equal(
    await page.evaluate((at) => document.elementFromPoint(...at).textContent, spot),
    "Stop screening",
  );
  await clickInPlace(page);
  assert.equal(await page.locator("dialog").isVisible(), false);
});

test("a return that is asked again for a larger amount keeps the address and the minimum", async (t) => {
  const limits = { hold: "10000", cap: "5000", largest_packet: "100" };
  await west.call("PUT", `/v1/peers/maker/lanes/${USD}`, { ...limits, count: 8 });
  t.after(() => west.call("PUT", `/v1/peers/maker/lanes/${USD}`, limits));
  const [page, before] = [await pageOf(t, east, "Accounts"), await other.balance()];
  const order = {
    key: "grows",
    to: bruno.address,
    amount: "100",
    mode: "streamed",
    packet: "0.1",
    refundable: true,
  };
  await amina.call("POST", "/payments?wait_s=0", { ...order, timeout_s: 120 });
  const early = await eventually(async () => (await held())[0] ?? assert.fail("nothing is held"));
  await page.route("**/v1/reviews?*", (route) => route.fulfill({ json: { reviews: [early], next: null } }));
  await page.locator("#reviews").getByRole("button", { name: "Return" }).click();
  await page.getByLabel("Return address").fill(other.address);
  await page.getByLabel("The least that must arrive").fill("12000");
  const { delivered } = await amina.call("POST", "/payments?wait_s=120", order);
  await eventually(async () => assert.equal((await held())[0].is_arriving, false));

  await confirm(page, "Return");
  await shown(page, "dialog", "more has arrived since");
  await screenshot(page, "return-grown");
  await confirm(page, "Return");
  await page.locator("dialog").waitFor({ state: "hidden" });
  assert.equal((await other.balance()) - before, units(delivered));
  assert.equal((await decide(early, "return")).payment.minimum, "12000.00");
});

test("a return that someone else has made is not taken for one to the typed address", async (t) => {
  await hold("Raced");
  const [page, before] = [await pageOf(t, east, "Accounts"), await other.balance()];
  await buttonOf(page, "Raced", "Return").click();
  await page.getByLabel("Return address").fill(other.address);
  await decide((await held())[0], "return");
  await confirm(page, "Return");
  await shown(page, "dialog", `Nothing was changed: it has already been returned to ${payer.address}`);
  assert.equal(await other.balance(), before);
  const [{ action }] = (await east.call("GET", "/v1/actions?limit=1")).entries;
  assert.deepEqual([action.request.includes(other.address), action.error], [true, 400]);
});

test("a peer that drops out of the first twelve is not struck out under the pointer", async (t) => {
  const limits = { hold: "100", cap: "50", largest_packet: "10" };
  const add = (name) => {
    // Any 32 bytes will do for a peer that never dials.
    const key = `${Array.from({ length: 51 }, () => String.fromCodePoint(97 + randomInt(26))).join("")}a`;
    return maker.call("PUT", `/v1/peers/${name}`, { key, lanes: { [USD]: limits } });
  };
  for (let number = 10; number < 21; number++) await add(`peer${number}`);
  const page = await pageOf(t, maker, "Peers");
  await shown(page, "#totals", "1 more");
  await page.getByRole("button", { name: "Freeze peer19" }).hover();
  await add("peer0");
  await shown(page, "#totals", "peer0");
  assert.equal(await page.locator("#totals .gone").count(), 0);
  await clickInPlace(page);
  assert.equal(await page.locator("dialog h2").innerText(), "Freeze peer peer19");
});

test("an entry that newer ones push off its page is not struck out under the pointer", async (t) => {
  const credit = (key) => west.call("POST", "/v1/accounts/amina/credits", { key, amount: "1" });
  for (let number = 10; number < 22; number++) await credit(`gift ${number}`);
  const page = await open(t, browser, `${west.url}/console/#account=amina&token=${amina.token}`);
  await buttonOf(page, "gift 10", "Details").hover();
  await credit("newest");
  await shown(page, "#history", "newest");
  await clickInPlace(page);
  assert.match(await page.locator("dialog").innerText(), /gift 10/);
});
