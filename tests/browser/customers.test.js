// A customer's day: signing in with its own token, paying with a fee, and reading its history.

import assert from "node:assert/strict";
import { test } from "node:test";
import { units, USD } from "../interop/support/mesh.js";
import {
  assertFits,
  assertStaysText,
  fill,
  goTo,
  hang,
  HOSTILE,
  open,
  PHONE,
  press,
  screenshot,
  setUpCorridor,
  shown,
} from "./support.js";

const { browser, west, east, amina, bruno } = await setUpCorridor();
await west.openAccount("income", { method: USD });

/** @param {string} fixed */
const setFee = (fixed) =>
  west.call("PUT", "/v1/accounts/amina/fee", {
    fixed: { [USD]: fixed },
    share_ppm: 10_000,
    credit_to: "income",
  });

/** @param {import("node:test").TestContext} t @param {{ name: string, token: string }} account */
const consoleOf = (t, { name, token }, options = {}) =>
  open(t, browser, `${west.url}/console/#account=${name}&token=${token}`, options);

test("a customer signs in with its own token, and sees only its own", async (t) => {
  const rival = await west.openAccount("rival", { method: USD }, "70");
  const page = await open(t, browser, `${west.url}/console/#token=${west.token}`);
  await goTo(page, "Pay");
  await page.route("**/payments", (route) => route.abort());
  await fill(page, { account: "rival", to: bruno.address, amount: "5" });
  await press(page, "Get a quote");
  await press(page, "Pay 5.00");
  await shown(page, "#outbox", "From rival");
  await press(page, "Sign out");

  /** @param {string} account @param {string} token */
  const signIn = async (account, token) => {
    await page.getByLabel("Token").fill(token);
    await page.locator("#owner").fill(account);
    await press(page, "Sign in");
  };
  await signIn("rival", amina.token);
  await shown(page, "#complaint", "does not open that account");
  const paths = [];
  page.on("request", (request) => paths.push(new URL(request.url()).pathname));
  await signIn("amina", amina.token);
  await shown(page, "#statement", /Account amina.*500\.00.*Credit/s);
  await page.evaluate("location.hash = 'peers'");
  await page.waitForResponse("**/history*");
  assert.ok(await page.locator("nav").isHidden());
  assert.ok(await page.locator("#peers-page").isHidden());
  assert.doesNotMatch(await page.locator("#app").textContent(), /rival|maker|probe/);
  assert.deepEqual(
    paths.filter((path) => path.startsWith("/v1") && !path.startsWith("/v1/accounts/amina")),
    [],
  );

  await page.goto(`${west.url}/console/#account=rival&token=${rival.token}`);
  await shown(page, "#outbox", "From rival");
  await shown(page, "#statement", "Account rival");
  assert.doesNotMatch(await page.locator("#app").textContent(), /amina/);
});

test("the fee and the rate that are shown are what is paid, by keyboard alone on a telephone", async (t) => {
  await setFee("0.50");
  const [page, before] = [await consoleOf(t, amina, PHONE), await bruno.balance()];
  await shown(page, "#statement", "Account amina");
  while (!(await page.evaluate("document.activeElement.name === 'to'"))) await page.keyboard.press("Tab");
  await page.keyboard.type(`${bruno.address}`);
  await page.keyboard.press("Tab");
  await page.keyboard.type("100\n");
  await shown(
    page,
    "#quote",
    /Arrives12,\d{3}\.\d\d KES.*You pay100\.00 USD.*Fee, included1\.50 USD.*1 USD = 124\.\d{3} KES/,
  );
  const least = await page.locator("#quote .tile > .note [title]").getAttribute("title");
  await assertFits(page, "the quote");
  await screenshot(page, "phone-customer");

  await setFee("9");
  await page.keyboard.press("Enter");
  assert.equal(await amina.balance(), units("500"), "a second Enter does not pay");
  await page.keyboard.press("Tab");
  await page.keyboard.press("Enter");
  await shown(page, "#outcome", "Paid 100.00 USD");
  assert.ok((await bruno.balance()) - before >= units(least.replace(",", "")));

  await page.locator("#history tr", { hasText: "Sent" }).getByRole("button").press("Enter");
  await shown(page, "dialog", /Paid100\.00 USD.*Fee, included1\.50 USD.*Arrived12,/);
  await assertFits(page, "the details");
  await screenshot(page, "phone-details");
  await page.keyboard.press("Escape");
  assert.equal(await page.evaluate("document.activeElement.textContent"), "Details");
});

const busy = await west.openAccount("busy", { method: USD }, "100");
for (let n = 1; n <= 25; n++) {
  await busy.call("POST", "/payments", {
    key: `k${n}`,
    to: bruno.address,
    amount: "1",
    memo: n === 2 ? HOSTILE : `rent ${n}`,
  });
}
await busy.call("POST", "/payments", {
  key: "greedy",
  to: bruno.address,
  amount: "3",
  minimum: "9000",
  memo: "greedy",
  timeout_s: 1,
});

test("an invoice is listed with its details, and its reference stays text", async (t) => {
  const { id } = await amina.call("POST", "/invoices", { key: "i", amount: "75", reference: HOSTILE });
  const page = await consoleOf(t, amina);
  await page.locator("#history tr", { hasText: "Invoice" }).getByRole("button").click();
  await shown(page, "dialog", new RegExp(`Amount75.00 USDReceived0.00 USD.*${id}`));
  await assertStaysText(page, "dialog");
});

test("history has pages and details, and a failed payment shows what was tried", async (t) => {
  const page = await consoleOf(t, busy);
  await shown(page, "#history tr", /failedgreedy3\.00/);
  await page.locator("#history tr", { hasText: "greedy" }).getByRole("button").click();
  await shown(page, "dialog", /Amount asked3\.00 USDPaid0\.00 USD.*F04/);
  await screenshot(page, "details");
  await press(page, "Close");

  const memos = [];
  for (const number of [1, 2, 3]) {
    await shown(page, "#history", `Page ${number}`);
    memos.push(...(await page.locator("#history .memo").allTextContents()));
    if (number < 3) await press(page, "Older");
  }
  assert.deepEqual([memos.length, new Set(memos).size], [27, 27]);
  await page.locator("#history tr", { hasText: HOSTILE }).getByRole("button").click();
  await assertStaysText(page, "dialog");
  await press(page, "Close");
  await press(page, "Newer");
  await shown(page, "#history", "Page 2");
});

test("a search finds what is on no page yet, by its text, its state or its day", async (t) => {
  const page = await consoleOf(t, busy);
  const search = async (values, expected) => {
    await fill(page, values);
    await press(page, "Search");
    await shown(page, "#history", expected);
    return page.locator("#history .memo").allTextContents();
  };
  await shown(page, "#history", "Page 1");
  assert.deepEqual(await search({ text: "RENT 3" }, "rent 3"), ["rent 3"]);
  assert.deepEqual(await search({ text: HOSTILE }, HOSTILE), [HOSTILE]);
  await page.locator("[name=state]").selectOption("failed");
  const day = await page.evaluate("new Date().toLocaleDateString('en-CA')");
  assert.deepEqual(await search({ text: "", last: day }, "greedy"), ["greedy"]);
  assert.deepEqual(await search({ last: "2020-01-01" }, "Nothing matches"), []);
});

test("a statement has a running balance, for the days that are asked", async (t) => {
  const page = await consoleOf(t, busy, PHONE);
  await press(page, "Statement");
  await shown(page, "dialog", /Opening balance0\.00Closing balance75\.00/);
  const balances = await page.locator("dialog [data-label=Balance]").allTextContents();
  assert.deepEqual(
    balances,
    Array.from({ length: 26 }, (_, index) => `${75 + index}.00`),
  );
  await assertStaysText(page, "dialog");
  await assertFits(page, "the statement");
  await screenshot(page, "phone-statement");
  await press(page, "Close");
  await fill(page, { last: "2020-01-01" });
  await press(page, "Statement");
  await shown(page, "dialog", /Closing balance0\.00Nothing moved/);
});

test("the usual account is not put into a field that the operator has entered", async (t) => {
  const page = await open(t, browser, `${west.url}/console/#token=${west.token}`);
  const account = page.locator("[name=account]");
  await page.route(
    "**/v1/accounts",
    async (route) => {
      await account.click();
      await route.continue();
    },
    { times: 1 },
  );
  await goTo(page, "Pay");
  await page.locator("#chooser option", { hasText: "amina" }).waitFor({ state: "attached" });
  await page.keyboard.type("amina");
  assert.equal(await account.inputValue(), "amina");
});

test("the details of a pending payment follow it to its end", async (t) => {
  const payer = await west.openAccount("patient", { method: USD }, "10");
  const wake = hang(t, east.children.at(-1));
  await payer.call("POST", "/payments?wait_s=0", {
    key: "slow",
    to: bruno.address,
    amount: "5",
    timeout_s: 60,
  });
  const page = await consoleOf(t, payer);
  await page.locator("#history tr", { hasText: "pending" }).getByRole("button").press("Enter");
  await shown(page, "dialog", /Statepending/);
  wake();
  await shown(page, "dialog", /Statecomplete.*Paid5\.00 USD/);
});
