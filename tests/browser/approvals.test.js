// One person asks in the console, and another approves there.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { units, USD } from "../interop/support/mesh.js";
import { eventually } from "../interop/support/processes.js";
import {
  assertFits,
  confirm,
  fill,
  goTo,
  HOSTILE,
  open,
  pay,
  PHONE,
  press,
  screenshot,
  setUpCorridor,
  shown,
  TALLOW,
} from "./support.js";

const { browser, west, east, amina, bruno } = await setUpCorridor();
const ann = JSON.parse(execFileSync(TALLOW, ["token", "new", "--json"]));
const shop = await west.openAccount("shop", { method: USD });
const buyer = await west.openAccount("buyer", { method: USD }, "33");
const sale = await buyer.call("POST", "/payments", {
  key: "s",
  to: shop.address,
  amount: "33",
  refundable: true,
});
await west.call("PUT", "/v1/tokens/ann", { roles: ["approver"], hash: ann.hash });
await west.call("PUT", "/v1/policy", { moves: { USD: "10" } });

async function pageOf(t, token, name, options) {
  const page = await open(t, browser, `${west.url}/console/#token=${token}`, options);
  await goTo(page, name);
  return page;
}

const hold = async () => (await west.call("GET", "/v1/peers"))[0].lanes[0].limits.hold;

test("a raised limit waits, and only the second person can approve it", async (t) => {
  const page = await pageOf(t, west.token, "Peers");
  await press(page, "Limits of maker");
  await fill(page, { hold: "20000" });
  await confirm(page, "Save");
  await shown(page, "dialog", "It will be done once it is approved");
  await confirm(page, "Close");
  await shown(page, "#identity", "1 to approve");
  await goTo(page, "Approvals");
  await press(page, "Approve");
  await confirm(page, "Approve");
  await shown(page, "dialog", /Nothing was changed.*approver/);
  assert.equal(await hold(), "10000.00");

  const second = await pageOf(t, ann.token, "Approvals", PHONE);
  await shown(second, "#approval-list", "10.00 USD in 24 hours");
  await press(second, "Approve");
  await shown(second, "dialog", "hold: 10000.00 → 20000.00");
  await assertFits(second, "an approval");
  await confirm(second, "Approve");
  await shown(second, "#approval-list", "approved by ann");
  assert.equal(await hold(), "20000.00");
});

test("a large payment is made if it is approved, and not if it is rejected", async (t) => {
  const [page, second] = [await pageOf(t, west.token, "Pay"), await pageOf(t, ann.token, "Approvals")];
  for (const [amount, verb] of [
    ["30", "Reject"],
    ["20", "Approve"],
  ]) {
    await pay(page, { account: "amina", to: bruno.address, amount, memo: HOSTILE });
    await shown(page, "#outcome, #outbox", "It will be paid once it is approved");
    await shown(second, "#approval-list", `Pay ${amount}.00`);
    await screenshot(second, "approvals");
    await second
      .locator("tr", { hasText: `Pay ${amount}.00` })
      .getByRole("button", { name: verb })
      .click();
    await shown(second, "dialog", "</script><img src=x");
    assert.equal(await second.locator("dialog :is(img, script)").count(), 0);
    await confirm(second, verb);
    await second.locator("dialog").waitFor({ state: "hidden" });
  }
  await eventually(async () => assert.equal(await amina.balance(), units("480")));
  await shown(second, "#approval-list", "rejected by ann");
});

test("an approved payroll, refund or payout shows how it ended", async (t) => {
  const page = await pageOf(t, ann.token, "Approvals");
  const ask = (path, body) => assert.rejects(west.call("POST", `/v1/accounts/${path}`, body));
  async function approve(hasText, outcome) {
    const row = page.locator("#approval-list tr", { hasText });
    await row.getByRole("button", { name: "Approve" }).click();
    await confirm(page, "Approve");
    await eventually(async () => assert.match(await row.innerText(), outcome));
  }
  const nobody = `${bruno.address}x`;
  for (const [file, receivers, outcome] of [
    ["may", [nobody, nobody], /0 of 2 arrived/],
    ["june", [nobody, bruno.address], /1 of 2 arrived/],
    ["july", [bruno.address, bruno.address], /approved by ann\s*$/],
  ]) {
    for (const [row, to] of receivers.entries())
      await ask("amina/payments", { key: `${file}/${row}`, to, amount: "11" });
    await approve(`2 payments from amina under the key "${file}"`, outcome);
  }
  await ask(`shop/receipts/${sale.id}/refund?to=${amina.address}x`);
  await approve("the receipt", /nothing arrived/);
  await ask("amina/payouts", { key: "astray", to: east.key, amount: "12" });
  await approve("Move 12.00", /it came back/);
  await ask("amina/withdrawals", { key: "cash", amount: "13" });
  await approve("Move 13.00", /approved by ann\s*$/);
});

test("an approver reads any script, and learns how a payment ended whatever its key", async (t) => {
  const page = await pageOf(t, ann.token, "Approvals");
  const [name, memo, odd] = ["प्रिया शर्मा", "ค่าเช่าบ้าน", 'ค่า\u00a0"\\u{41}'];
  const ask = (path, body) => assert.rejects(west.call("POST", `/v1/accounts/amina/${path}`, body), /approv/);
  async function approve(hasText, outcome, words = "") {
    const row = page.locator("#approval-list tr", { hasText });
    await row.getByRole("button", { name: "Approve" }).click();
    await shown(page, "dialog", words);
    await confirm(page, "Approve");
    await eventually(async () => assert.match(await row.innerText(), outcome));
  }
  const to = `${bruno.address}x`;
  await ask("payments", { key: odd, to, amount: "14" });
  await approve("Pay 14.00", /nothing arrived/);
  for (const row of [1, 2]) await ask("payments", { key: `${odd}/${row}`, to, amount: "15" });
  await approve("30.00 USD in all", /0 of 2 arrived/, 'under the key "ค่า');
  await ask("payouts", { key: odd, to: east.key, amount: "16" });
  await approve("Move 16.00", /it came back/);
  await ask("payments", { key: "names", to, amount: "17", memo, payee: { name } });
  await approve("Pay 17.00", /nothing arrived/, new RegExp(`${name}.*${memo}`));
});

test("a payment has the fee that its quote shows", async (t) => {
  const page = await pageOf(t, west.token, "Pay");
  await shown(page, "#balances", "Account");
  await fill(page, { account: "amina", to: bruno.address, amount: "9" });
  await press(page, "Get a quote");
  await page.locator("#confirm").waitFor();
  const fee = { fixed: { [USD]: "3" }, share_ppm: 0, credit_to: "shop" };
  await assert.rejects(west.call("PUT", "/v1/accounts/amina/fee", fee));
  const [{ id }] = (await west.call("GET", "/v1/approvals")).waiting;
  await west.call("POST", `/v1/approvals/${id}/approve`, undefined, ann.token);
  await page.locator("#confirm").click();
  await shown(page, "#outcome", "Paid");
  const [{ sent }] = (await amina.call("GET", "/history?kind=sent")).entries;
  assert.deepEqual([sent.order.amount, sent.fee], ["9.00", "0.00"]);
});
