// An operator's day: watching lanes, rates and the books, and acting on them.

import assert from "node:assert/strict";
import { test } from "node:test";
import { KES, units, USD } from "../interop/support/mesh.js";
import { eventually } from "../interop/support/processes.js";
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
  setUpCorridor,
  shown,
} from "./support.js";

const { browser, nairobi, west, maker, east, amina, bruno } = await setUpCorridor();

/** @param {import("node:test").TestContext} t @param {string} name Of the page. */
async function pageOf(t, node, name, token = node.token, options = {}) {
  const page = await open(t, browser, `${node.url}/console/#token=${token}`, options);
  await goTo(page, name);
  return page;
}
/** @param {import("playwright-core").Page} page @param {string} id */
const firstCells = (page, id) => page.locator(`${id} td:first-child`).allTextContents();
const makersPeer = async (name) => (await maker.call("GET", "/v1/peers")).find((peer) => peer.name === name);

test("a changed limit keeps the others, and a lane at 98% comes before those at 67%", async (t) => {
  const page = await pageOf(t, maker, "Peers");
  await shown(page, "#lanes tr", /east.*6\d%/);
  await press(page, "Limits of west");
  const meanwhile = { hold: "10000.00", cap: "5000", cap_in: "250.00", count: 77, largest_packet: "90.00" };
  await maker.call("PUT", `/v1/peers/west/lanes/${USD}`, meanwhile);
  await fill(page, { cap: "lots" });
  await confirm(page, "Save");
  await shown(page, "dialog", "Nothing was changed");
  await screenshot(page, "limits");
  await fill(page, { cap: "300.000" });
  await confirm(page, "Save");
  await shown(page, "dialog", "may have a thousands separator");
  await fill(page, { cap: "300" });
  await page.keyboard.press("Enter");
  await shown(page, "#lanes tr:first-child", /west.*98%/);
  await page.locator("dialog").waitFor({ state: "hidden" });
  assert.deepEqual((await makersPeer("west")).lanes[0].limits, { ...meanwhile, cap: "300.00" });

  const byPeer = page.locator("#lanes").getByRole("button", { name: "Peer", exact: true });
  await byPeer.press("Enter");
  assert.deepEqual(await firstCells(page, "#lanes"), ["east", "west"]);
  await page.keyboard.press("Enter");
  assert.deepEqual(await firstCells(page, "#lanes"), ["west", "east"]);
  await page.locator("#lanes").getByRole("button", { name: "Bound", exact: true }).click();
  assert.deepEqual(await firstCells(page, "#lanes"), ["east", "west"]);
  await goTo(page, "Overview");
  await shown(page, "#exposures tr:first-child", /west.*98%/);
});

test("a peer is frozen by keyboard, which stays on its row when the rows move", async (t) => {
  const page = await pageOf(t, maker, "Peers", maker.token, PHONE);
  await page.getByRole("button", { name: "Freeze east" }).focus();
  await maker.call("PUT", `/v1/peers/west/lanes/${USD}`, {
    hold: "10000",
    cap: "9000",
    largest_packet: "100",
  });
  await shown(page, "#totals tr:first-child", "east");
  await page.keyboard.press("Enter");
  await shown(page, "dialog", "Freeze peer east");
  await assertFits(page, "the dialog");
  await page.keyboard.press("Tab");
  await page.keyboard.press("Enter");
  await shown(page, "#totals tr", /eastfrozen/);
  assert.deepEqual([(await makersPeer("east")).frozen, (await makersPeer("west")).frozen], [true, false]);
  await press(page, "Unfreeze east");
  await confirm(page, "Unfreeze");
  await shown(page, "button", /^Freeze$/);
  await page.locator("#totals .badge").waitFor({ state: "detached" });
  assert.equal((await makersPeer("east")).frozen, false);
});

test("an account is found, frozen and opened, and the read token freezes nothing", async (t) => {
  for (let n = 10; n < 40; n++) await west.openAccount(`a${n}`, { method: USD });
  const reader = await pageOf(t, west, "Accounts", west.setting("read_token"));
  await press(reader, "Next");
  await press(reader, "Freeze amina");
  await confirm(reader, "Freeze");
  await shown(reader, "dialog", "Nothing was changed: the read token");

  const page = await pageOf(t, west, "Accounts");
  await page.getByLabel("Find an account").fill("amina");
  await press(page, "Freeze amina");
  await confirm(page, "Freeze");
  await shown(page, "#account-list tr", /aminafrozen.*500\.00/);
  await assert.rejects(
    amina.call("POST", "/payments", { key: "k", to: bruno.address, amount: "1" }),
    /account_frozen/,
  );
  await press(page, "Unfreeze amina");
  await confirm(page, "Unfreeze");
  await shown(page, "#account-list tr", /aminaopen/);
  await press(page, "View amina");
  await shown(page, "#statement", "Account amina");
  await page.getByLabel("Choose an account").selectOption("probe");
  await shown(page, "#statement", "Account probe");
});

test("the bid is what a seller gets and the ask what a buyer pays, and a peer has one name", async (t) => {
  await eventually(async () =>
    assert.ok((await west.call("GET", "/v1/prices")).snapshots.every((it) => it.left_ms === 0)),
  );
  const page = await pageOf(t, west, "Prices");
  await shown(page, "#rates tr", /^maker[\d.]+ m?s old/);
  await shown(page, "#rates", "In KES for 1 USD");
  await shown(page, "#ladders h2", "Ladders of maker");
  /** @param {string} label */
  const rate = async (label) => Number(await page.locator(`#rates [data-label=${label}]`).textContent());
  const sold = await amina.call("GET", `/quote?to=${bruno.address}&amount=10`);
  const bought = await bruno.call("GET", `/quote?to=${amina.address}&amount=1000`);
  assert.equal(await rate("Mid"), 125);
  assert.ok((await rate("Bid")) < 125 && (await rate("Ask")) > 125);
  // A quote includes the maker's fee for forwarding, which is a small part of the spread.
  assert.ok(Math.abs((await rate("Bid")) - sold.rate) < 0.03, sold.rate);
  assert.ok(Math.abs((await rate("Ask")) - 1 / bought.rate) < 0.03, bought.rate);

  await goTo(page, "Pay");
  await fill(page, { account: "amina", to: bruno.address, amount: "1" });
  await press(page, "Get a quote");
  await shown(page, "#quote tr", /^makerUSD@york/);
  assert.doesNotMatch(await page.locator("#app").textContent(), new RegExp(maker.id.slice(0, 8)));
});

test("a sender sees its own rejects, wherever they came from", async (t) => {
  const page = await pageOf(t, west, "Overview");
  const to = bruno.address.replace("bruno", "nobody");
  await amina.call("POST", "/payments", { key: "lost", to, amount: "1", timeout_s: 1 });
  // The receiver's reason is sealed inside an F99. This node refused nothing itself.
  await shown(page, "#rejects tr", /^F07 Cannot receive100$/);
  await shown(page, "#rejects tr", /^F99 Refused by the receiver0[1-9]0$/);
});

test("capital can be set and lifted, and the books show what is unbacked", async (t) => {
  const page = await pageOf(t, east, "Funding");
  const capital = async () => (await east.call("GET", "/v1/status")).hub_accounts[0].capital;
  for (const [typed, note, stored] of [
    ["2000000", "of 2,000,000.00", "2000000.00"],
    ["", "no limit", null],
  ]) {
    await press(page, "Capital in");
    await page.locator("dialog input").fill(typed);
    await confirm(page, "Save");
    await shown(page, ".tile", note);
    assert.equal(await capital(), stored);
  }
  await goTo(page, "Books");
  await shown(page, "#books-page h2", /KES@nairobibacked/);
  await east.call("POST", "/v1/accounts/bruno/credits", { key: "slip", amount: "1000000000" });
  await shown(
    page,
    "#sheets",
    /not fully backed.*Your equity0\.00Total([\d,.]+)Where.*Unbacked9[\d,.]+Total\1$/,
  );
});

test("a peer's total is exact in each currency, and adds them up at the mid prices", async (t) => {
  await west.call("PUT", "/v1/hubs/nairobi", { key: nairobi.key, address: nairobi.address });
  const limits = { hold: "125000", cap: "125000", largest_packet: "1000" };
  await maker.call("PUT", `/v1/peers/west/lanes/${KES}`, limits);
  const page = await pageOf(t, maker, "Peers");
  await shown(
    page,
    "#totals [data-label=Bound]",
    /(?=.*19,000\.00 USD)(?=.*250,000\.00 KES).*about 21,000 USD in all/,
  );
  await screenshot(page, "totals");
});

test("a failed payment shows its attempts, who refused and what to do next", async (t) => {
  const to = bruno.address.replace("bruno", "nobody");
  const { failure } = await amina.call("POST", "/payments", { key: "tried", to, amount: "1", memo: "tried" });
  const page = await pageOf(t, west, "Pay");
  await page.getByLabel("Choose an account").selectOption("amina");
  await page.locator("#history tr", { hasText: "tried" }).getByRole("button").click();
  await shown(page, "dialog", `What to do${failure.advice}`);
  const receiver = east.id.slice(0, 8);
  await shown(page, "dialog li", new RegExp(`by maker → ${receiver}F07 from ${receiver}: .*no such account`));
  await screenshot(page, "attempts");
});

test("the books show the month's fees", async (t) => {
  await west.call("PUT", "/v1/accounts/amina/fee", { fixed: { [USD]: "0.25" }, credit_to: "main" });
  await amina.call("POST", "/payments", { key: "charged", to: bruno.address, amount: "2" });
  await west.call("DELETE", "/v1/accounts/amina/fee");
  const page = await pageOf(t, west, "Books");
  await shown(page, "#income tr", /^USD@york0\.25/);
  await screenshot(page, "income");
  await page.getByLabel("Period").selectOption("last");
  await page.locator("#income tr", { hasText: "0.25" }).waitFor({ state: "detached" });
});

test("what comes for a screened account is held, and then released or returned", async (t) => {
  const [page, before] = [await pageOf(t, east, "Accounts"), await bruno.balance()];
  await press(page, "Screen bruno");
  await confirm(page, "Screen");
  await shown(page, "#account-list tr", /brunoscreened/);
  /** @param {string} key @param {string} memo */
  const pay = (key, memo) =>
    amina.call("POST", "/payments", { key, to: bruno.address, amount: "2", memo, refundable: true });
  const [{ delivered }] = [await pay("good", HOSTILE), await pay("bad", "suspect")];
  await assertStaysText(page, "#reviews");
  await shown(page, "#reviews", "suspect");
  await screenshot(page, "reviews");
  const own = await open(t, browser, `${east.url}/console/#account=bruno&token=${bruno.token}`);
  await shown(own, "#balances", /499\.\d\d more held for review/);
  await shown(own, "#history tr", /Review heldsuspect/);

  const left = await amina.balance();
  for (const [memo, verb] of [
    [HOSTILE, "Release"],
    ["suspect", "Return"],
  ]) {
    await page.locator("#reviews tr", { hasText: memo }).getByRole("button", { name: verb }).click();
    await confirm(page, verb);
    await page.locator("dialog").waitFor({ state: "hidden" });
  }
  await page.locator("#reviews").waitFor({ state: "hidden" });
  assert.equal((await bruno.balance()) - before, units(delivered));
  assert.ok((await amina.balance()) - left > units("1.98"));
});
