// A remittance through the console, at both of its ends.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { units, USD } from "../interop/support/mesh.js";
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
  TALLOW,
} from "./support.js";

const { browser, west, maker, east, amina, bruno } = await setUpCorridor();

/** @param {import("node:test").TestContext} t @param {string} name Of the page. */
async function operatorsPage(t, node, name) {
  const page = await open(t, browser, `${node.url}/console/#token=${node.token}`);
  await goTo(page, name);
  return page;
}

const sendersPage = (t) => open(t, browser, `${west.url}/console/#account=amina&token=${amina.token}`);
const clerksPage = (t) => open(t, browser, `${east.url}/console/#account=bruno&token=${bruno.token}`, PHONE);
const send = (key) =>
  amina.call("POST", "/payments", {
    key,
    memo: key,
    to: bruno.address,
    amount: "3",
    payee: { name: "Juma" },
  });
const openDetails = (page, hasText) => page.locator("#history tr", { hasText }).getByRole("button").click();

test("the operators set a budget, a holder and an account that pays out", async (t) => {
  const books = await operatorsPage(t, west, "Books");
  await press(books, `Set the budget in ${USD}`);
  await books.locator("dialog input").fill("50");
  await confirm(books, "Save");
  await shown(books, "#underwriting tr", /50\.000\.000\.0050\.003\.00%0\.50%/);

  const page = await operatorsPage(t, east, "Accounts");
  await press(page, "Name on record for bruno");
  await fill(page, { holder: `Bruno Otieno ${HOSTILE}` });
  await confirm(page, "Save");
  await assertStaysText(page, "#account-list");
  await press(page, "Payouts by bruno");
  await confirm(page, "Start payouts");
  await shown(page, "#account-list tr", "pays out");
  await screenshot(page, "holders");
  await assertFits(page, "a long name");
});

test("a firm quote checks its payee, and one of two clerks pays it out, with a receipt", async (t) => {
  const [page, before] = [await sendersPage(t), await bruno.balance()];
  await fill(page, { to: bruno.address, amount: "4", payee_name: "Bruno Oteino" });
  await page.locator("[name=slippage]").selectOption("firm");
  await press(page, "Get a quote");
  await shown(page, "#quote", /49\d\.\d\d KESexactly.*the name is close On record: Bruno Otieno/);
  await assertStaysText(page, "#quote");
  await shown(page, "#balances", "4.00 reserved");
  await screenshot(page, "firm");
  await fill(page, { memo: "school", payee_account: HOSTILE });
  await shown(page, "#balances", "500.000.00 reserved");
  await press(page, "Get a quote");
  await page.locator("#confirm").click();
  await shown(page, "#history tr", /waitingschool/);

  const clerks = [await clerksPage(t), await clerksPage(t)];
  for (const clerk of clerks) {
    await assertStaysText(clerk, "#remittances");
    await assertFits(clerk, "the list to pay out");
    await screenshot(clerk, "to-pay-out");
    await press(clerk, "Take");
  }
  await confirm(clerks[0], "Take");
  await shown(page, "#history tr", /takenschool/);
  await confirm(clerks[1], "Take");
  await shown(clerks[1], "dialog", "Nothing was changed: it has been taken");
  await press(clerks[0], "Paid out");
  await fill(clerks[0], { reference: HOSTILE });
  await confirm(clerks[0], "Paid out");

  await openDetails(page, /paid outschool/);
  await assertStaysText(page, "dialog");
  await screenshot(page, "paid-out");
  const [download] = await Promise.all([page.waitForEvent("download"), press(page, "Save the receipt")]);
  const receipt = JSON.parse(String(execFileSync(TALLOW, ["verify", "--json", await download.path()])));
  assert.deepEqual([receipt.state, units(receipt.amount)], ["paid_out", (await bruno.balance()) - before]);
});

test("a sender cancels what waits, and gets all that comes back", async (t) => {
  const [page, before] = [await sendersPage(t), await amina.balance()];
  await send("mistake");
  await openDetails(page, /waitingmistake/);
  await press(page, "Cancel it");
  await confirm(page, "Ask for it back");
  await shown(page, "#history tr", /cancelledmistake/);
  await shown(page, "#history tr", /Return completemistake\+2\.9/);
  const back = (await amina.call("GET", "/payments/mistake")).return;
  assert.equal(await amina.balance(), before - units("3") + units(back.came_back));
});

test("a return that finds no maker is listed, and its sender can accept less", async (t) => {
  await send("closed");
  await maker.call("POST", "/v1/maker/adjustments", "pause");
  const clerk = await clerksPage(t);
  await press(clerk, "Return");
  await fill(clerk, { reason: "no such wallet" });
  await confirm(clerk, "Return");
  const page = await sendersPage(t);
  await openDetails(page, /returningclosed/);
  await shown(page, "dialog", /returned at .*, no such wallet/);

  const books = await operatorsPage(t, west, "Books");
  await press(books, "Accept less");
  await fill(books, { minimum: "2.50" });
  await confirm(books, "Accept");
  await shown(page, "dialog", "of at least 2.50 USD");
  await screenshot(books, "awaited");
  await maker.call("POST", "/v1/maker/adjustments", "resume");
  await shown(page, "dialog", /Statereturned.*Given back3\.00 USD/);
});

test("a relay is barred and allowed again", async (t) => {
  const page = await operatorsPage(t, west, "Network");
  const quote = () => amina.call("GET", `/quote?to=${bruno.address}&amount=1`);
  await press(page, "Bar maker");
  await confirm(page, "Bar");
  await shown(page, "#nodes tr", /^makerbarred/);
  await screenshot(page, "network");
  await assert.rejects(quote(), /relays/);
  await press(page, "Allow maker");
  await confirm(page, "Allow");
  await page.locator("#nodes .badge").waitFor({ state: "detached" });
  await quote();
});
