// Pages and dialogs stay true after a lost answer, a reload, a second tab, or a change made while they were open.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { KES, USD } from "../interop/support/mesh.js";
import { eventually } from "../interop/support/processes.js";
import {
  answer,
  closed,
  confirm,
  fill,
  goTo,
  open,
  pay,
  press,
  setUpCorridor,
  shown,
  TALLOW,
} from "./support.js";

const { browser, west, maker, east, amina, bruno } = await setUpCorridor();
const BUDGET = `/v1/budgets/${USD}`;
await west.call("PUT", BUDGET, { amount: "100" });
await east.call("PUT", "/v1/accounts/bruno/paying-out", { pays_out: true });
const shop = await west.openAccount("shop", { method: USD });
await west.call("PUT", "/v1/accounts/shop/screening", { screened: true });
const ann = JSON.parse(execFileSync(TALLOW, ["token", "new", "--json"]));

async function pageOf(t, node, name, token = node.token) {
  const page = await open(t, browser, `${node.url}/console/#token=${token}`);
  await goTo(page, name);
  return page;
}
const ownPage = (t, node, { name, token }) =>
  open(t, browser, `${node.url}/console/#account=${name}&token=${token}`);
const send = (key, to, more) =>
  amina.call("POST", "/payments", { key, memo: key, to: to.address, amount: "3", ...more });
const remit = (key) => send(key, bruno, { mode: "atomic", payee: { name: "Juma" } });
const loseAnswer = (page, pattern) =>
  page.route(pattern, (route) => route.fetch().then(() => route.abort()), { times: 1 });

async function quoteFirmly(page, order) {
  await fill(page, { to: bruno.address, ...order });
  await page.locator("[name=slippage]").selectOption("firm");
  await press(page, "Get a quote");
  await shown(page, "#quote", "exactly");
}

async function decide(t, hasText, verb) {
  const page = await pageOf(t, west, "Approvals", ann.token);
  await page.locator("tr", { hasText }).getByRole("button", { name: verb }).click();
  await confirm(page, verb);
  await closed(page);
  return page;
}

test("a clerk cannot return what another has taken under its dialog", async (t) => {
  const [{ id }, page] = [await remit("raced"), await ownPage(t, east, bruno)];
  await press(page, "Return");
  await bruno.call("POST", `/remittances/${id}/take`, { key: "another" });
  await answer(page, { reason: "not collected" }, "Return");
  await shown(page, "dialog", /taken by someone else since you opened this.*Its payee may have the money/);
  assert.equal((await bruno.call("GET", `/reviews/${id}`)).payout.state, "taken");
  await answer(page, { reason: "nothing was handed over" }, "Return");
  await shown(page, "dialog", "Nothing was changed");
  assert.equal((await bruno.call("GET", `/reviews/${id}`)).payout.state, "taken");
  await bruno.call("POST", `/remittances/${id}/returned`, { reason: "closed", taken_under: "another" });
  await eventually(async () => assert.equal((await amina.call("GET", "/payments/raced")).outcome, "back"));
});

test("the filter for what was returned finds a sender's remittance", async (t) => {
  const page = await ownPage(t, west, amina);
  await shown(page, "#history tr", /returnedraced/);
  await page.locator("#search [name=state]").selectOption("returned");
  await page.locator("#search [name=text]").press("Enter");
  await page.locator("#history tr", { hasText: "complete" }).first().waitFor({ state: "detached" });
  await shown(page, "#history tr", /returnedraced/);
});

test("a cancelled remittance no longer reads as paid, before a reload or after", async (t) => {
  const page = await ownPage(t, west, amina);
  await pay(page, { to: bruno.address, amount: "4", payee_name: "Juma", memo: "oops" });
  await page
    .locator("#history tr", { hasText: /waitingoops/ })
    .getByRole("button")
    .click();
  await press(page, "Cancel it");
  await confirm(page, "Ask for it back");
  await shown(page, "#outcome", /It was cancelled.*3\.9\d+ USD.* is back/);
  await page.reload();
  await shown(page, "#outbox", /It was cancelled.*3\.9\d+ USD.* is back/);
});

test("a hedge whose answer was lost counts once, after a reload and in a second tab", async (t) => {
  const page = await pageOf(t, maker, "Desk");
  const other = await page.context().newPage();
  await other.goto(`${maker.url}/console/#token=${maker.token}`);
  await goTo(other, "Desk");
  for (const tab of [page, other]) await press(tab, "Record a sale of KES");
  await loseAnswer(page, /maker\/hedges$/);
  for (const tab of [page, other]) {
    await answer(tab, { amount: "5000", price: "0.008" }, "Record");
    await shown(tab, "dialog", "may have been done");
  }
  await page.reload();
  await press(page, "Record a sale of KES");
  for (const tab of [page, other]) {
    await confirm(tab, "Send again");
    await closed(tab);
  }
  assert.equal((await maker.call("GET", "/v1/maker/hedges")).entries.length, 1);
});

test("a hedge whose money has moved is recorded as settled", async (t) => {
  const page = await pageOf(t, maker, "Desk");
  await press(page, "Record a purchase of KES");
  await page.locator("dialog [name=settled]").check();
  await page.locator("dialog [name=force]").check();
  await answer(page, { amount: "700", price: "0.008" }, "Record");
  await shown(page, "#dealing tr", /settledBought 700/);
});

test("the dialogs for a band and a budget change only what was edited", async (t) => {
  const band = (max, notice_s) => maker.call("PUT", `/v1/bands/${KES}`, { min: "1", max, notice_s });
  await band("90", 100);
  const page = await pageOf(t, maker, "Funding");
  await press(page, `Band of ${KES}`);
  await band("70", 200);
  await answer(page, { min: "2" }, "Save");
  await closed(page);
  const { methods } = await maker.call("GET", "/v1/treasury");
  assert.deepEqual(methods.find((it) => it.method === KES).band, {
    min: "2.00",
    max: "70.00",
    notice_s: 200,
  });

  const books = await pageOf(t, west, "Books");
  await press(books, `Set the budget in ${USD}`);
  await west.call("PUT", BUDGET, { amount: "100", cover_ppm: 20_000, margin_ppm: 7000 });
  await answer(books, { amount: "90" }, "Save");
  await shown(books, "#underwriting tr", /90\.00.*2\.00%0\.70%/);
});

test("a renewal whose answer was lost is not offered again", async (t) => {
  const page = await pageOf(t, west, "Books");
  await press(page, `Renew the budget in ${USD}`);
  await loseAnswer(page, /renew\?was=/);
  await confirm(page, "Renew");
  await shown(page, "dialog", "Look before you ask again");
  assert.deepEqual(await page.locator("dialog button").allInnerTexts(), ["Close"]);
});

test("a return that fails stays listed, and its payer's address is offered again", async (t) => {
  const till = await west.openAccount("till", { method: USD });
  await west.call("PUT", "/v1/accounts/till/paying-out", { pays_out: true });
  await send("plain", till);
  const clerk = await ownPage(t, west, till);
  await press(clerk, "Return");
  await answer(clerk, { reason: "for whom?", to: `${amina.address}x` }, "Return");
  await shown(clerk, "dialog", "It has not reached its payer");
  await clerk.reload();
  await shown(clerk, "#history tr", /returningplain/);
  await press(clerk, "Return");
  await answer(clerk, { to: amina.address }, "Return");
  await shown(clerk, "#history tr", /returnedplain/);

  const before = await amina.balance();
  await send("held", shop, { refundable: true });
  const page = await pageOf(t, west, "Accounts");
  await press(page, "Return");
  await answer(page, { to: `${amina.address}x` }, "Return");
  await shown(page, "dialog", "The payment back is failed");
  await page.reload();
  await press(page, "Return");
  await confirm(page, "Return");
  await eventually(async () => assert.equal(await amina.balance(), before));
});

test("money that screening holds is not said to be for paying out", async (t) => {
  await send("invoice 7", shop, {
    amount: "12",
    refundable: true,
    payer: { name: "Amina Yusuf", country: "US" },
  });
  await west.call("PUT", "/v1/accounts/shop/paying-out", { pays_out: true });
  await shown(await pageOf(t, west, "Accounts"), "#account-list tr", /shop.*12\.00 held for review/);
});

test("a reload or a sign-out frees a firm quote's money", async (t) => {
  const page = await ownPage(t, west, amina);
  for (const leave of [() => page.reload(), () => press(page, "Sign out")]) {
    await quoteFirmly(page, { amount: "300" });
    await leave();
    await eventually(async () => assert.equal((await amina.call("GET", "")).balances[0].reserved, "0.00"));
  }
});

test("the Pay page follows payments that wait, until one is paid and the other rejected", async (t) => {
  await west.call("PUT", "/v1/tokens/ann", { roles: ["approver"], hash: ann.hash });
  await west.call("PUT", "/v1/policy", { moves: { USD: "10" } });
  const page = await pageOf(t, west, "Pay");
  for (const amount of ["50", "60"]) {
    await pay(page, { account: "amina", to: bruno.address, amount });
    await shown(page, "#outbox .card", new RegExp(`of ${amount}.*once it is approved`));
  }
  await decide(t, "Pay 50.00", "Approve");
  await shown(page, "#outbox .card", "Paid 50.00");
  await page.reload();
  await decide(t, "Pay 60.00", "Reject");
  await shown(page, "#outbox .card", /of 60.*It was rejected/);
});

test("typing leaves the firm quote of a payment that waits", async (t) => {
  const page = await pageOf(t, west, "Pay");
  await quoteFirmly(page, { account: "amina", amount: "37" });
  await page.locator("#confirm").click();
  await shown(page, "#outcome, #outbox", "once it is approved");
  await fill(page, { amount: "1" });
  await decide(t, "Pay 37.00", "Approve");
  await shown(page, "#outbox", "Paid 37.00");
});

test("an approver sees a review's payer and memo, and that what was approved then failed", async (t) => {
  const [{ id }] = (await west.call("GET", "/v1/reviews")).reviews;
  await assert.rejects(west.call("POST", `/v1/accounts/shop/reviews/${id}/return?to=${amina.address}x`));
  const page = await pageOf(t, west, "Approvals", ann.token);
  await press(page, "Approve");
  await shown(page, "dialog", /Amina Yusuf.*US.*invoice 7/);
  await confirm(page, "Approve");
  await shown(page, "#approval-list tr", /Send 12\.00.*it has not arrived/);

  const order = { key: "greedy", to: bruno.address, amount: "44", minimum: "999999", timeout_s: 2 };
  await assert.rejects(west.call("POST", "/v1/accounts/amina/payments", order));
  await shown(await decide(t, "Pay 44.00", "Approve"), "#approval-list tr", /Pay 44\.00.*nothing arrived/);
});
