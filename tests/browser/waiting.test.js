// Each page tells the truth about what waits: for a receiver, for a peer, or for a second person.

import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { test } from "node:test";
import { USD } from "../interop/support/mesh.js";
import { eventually } from "../interop/support/processes.js";
import {
  assertFits,
  changeOver,
  closed,
  confirm,
  goTo,
  hang,
  open,
  pay,
  PHONE,
  press,
  screenshot,
  setUpCorridor,
  shown,
  TALLOW,
} from "./support.js";

const { browser, west, maker, east, amina, bruno } = await setUpCorridor();
await west.call("PUT", `/v1/budgets/${USD}`, { amount: "100" });
await east.call("PUT", "/v1/accounts/bruno/paying-out", { pays_out: true });
await east.call("PUT", "/v1/accounts/bruno/holder", { holder: "Bruno Otieno" });
const ann = JSON.parse(execFileSync(TALLOW, ["token", "new", "--json"]));

async function pageOf(t, name, token = west.token, options = {}) {
  const page = await open(t, browser, `${west.url}/console/#token=${token}`, options);
  await goTo(page, name);
  return page;
}
const sendersPage = (t) => open(t, browser, `${west.url}/console/#account=amina&token=${amina.token}`);
const send = (key, more) =>
  amina.call("POST", "/payments", { key, memo: key, to: bruno.address, amount: "3", ...more });
const inRow = (page, hasText, name) => page.locator("tr", { hasText }).getByRole("button", { name }).click();

async function payFirmly(page, order) {
  await page.locator("[name=slippage]").selectOption("firm");
  await pay(page, { to: bruno.address, ...order });
}

async function giveBack(more) {
  const [{ id }] = (await bruno.call("GET", "/remittances")).reviews;
  await bruno.call("POST", `/remittances/${id}/returned?wait_s=10`, { reason: "for whom?", ...more });
}

test("money that a silent peer has not answered for is shown as overdue", async (t) => {
  const { address } = await maker.openAccount("till", { method: USD });
  await send("first", { to: address });
  const wake = hang(t, maker.children.at(-1));
  void send("stuck", { to: address, amount: "7", timeout_s: 2 }).catch(() => {});
  // The console's pings could take the link out of use before the payment has left.
  await eventually(async () => {
    const [{ flying_out: flying, overdue }] = (await west.call("GET", "/v1/peers"))[0].lanes;
    assert.ok(flying.count + overdue.count > 0);
  });
  const [peers, account] = [await pageOf(t, "Peers"), await sendersPage(t)];
  await shown(peers, "#lanes .badge", "overdue");
  for (const table of ["#totals", "#lanes"]) await shown(peers, `${table} td[data-label=Overdue]`, "7.00");
  await shown(account, "#balances", "7.00 is overdue");
  await screenshot(peers, "overdue");
  await assertFits(peers, "the peers");
  wake();
  await peers.locator("#lanes .badge", { hasText: "overdue" }).waitFor({ state: "detached" });
  await eventually(() => amina.call("GET", `/quote?to=${bruno.address}&amount=1`));
});

test("a firm payment with no payee's name reads as returning, and then as returned", async (t) => {
  const page = await sendersPage(t);
  await payFirmly(page, { amount: "4", memo: "nameless" });
  await shown(page, "#outcome", "Paid 4.00");
  await maker.call("POST", "/v1/maker/adjustments", "pause");
  await giveBack();
  await shown(page, "#history tr", /returningnameless/);
  await shown(page, "#outcome", "on its way back");
  await maker.call("POST", "/v1/maker/adjustments", "resume");
  await shown(page, "#history tr", /returnednameless/);
  await shown(page, "#outcome", /It was returned.* is back/);
});

test("an outcome beside the form follows its card, if the payment has kept one", async (t) => {
  const page = await sendersPage(t);
  const setHidden = (value) =>
    page.evaluate((value) => Object.defineProperty(document, "hidden", { value, configurable: true }), value);
  await page.route("**/payments", (route) => setHidden(true).then(() => route.continue()), { times: 1 });
  await payFirmly(page, { amount: "5" });
  await shown(page, "#outcome", "Paid 5.00");
  await setHidden(false);
  await giveBack();
  for (const place of ["#outbox", "#outcome"]) await shown(page, place, /It was returned.* is back/);
});

test("a plain payment reads as returned once its money is back, and not for a memo alone", async (t) => {
  const [{ id }, page] = [await send("plain"), await sendersPage(t)];
  const stranger = await west.openAccount("stranger", { method: USD }, "1");
  await stranger.call("POST", "/payments", {
    key: "k",
    to: amina.address,
    amount: "0.01",
    memo: `return of ${id}`,
  });
  await shown(page, "#history tr", /partly returnedplain/);
  await giveBack({ to: amina.address });
  await shown(page, "#history tr", /(?<!partly )returnedplain/);
  await screenshot(page, "returned");
});

test("a cancel that a slow receiver has yet to answer says so, and then how it ended", async (t) => {
  await send("slow", { mode: "atomic", payee: { name: "Juma" } });
  const page = await sendersPage(t);
  await inRow(page, /waitingslow/, "Details");
  await press(page, "Cancel it");
  const wake = hang(t, east.children.at(-1));
  await confirm(page, "Ask for it back");
  await shown(page, "dialog", /has yet to say.*may still come back or be paid out/);
  await screenshot(page, "slow-cancel");
  wake();
  await eventually(async () =>
    assert.notEqual((await amina.call("POST", "/payments/slow/cancel")).outcome, "arrived"),
  );
  await shown(page, "dialog", "The receiver has answered, and sends it back");
  await shown(page, "#history tr", /cancelledslow/);
});

test("under a policy", async (t) => {
  await west.call("PUT", "/v1/tokens/ann", { roles: ["approver"], hash: ann.hash });
  await west.call("PUT", "/v1/policy", { moves: { USD: "10" } });

  await t.test(
    "both people see a firm price's deadline, and the approver that the name has failed",
    async (t) => {
      const page = await pageOf(t, "Pay");
      await payFirmly(page, { account: "amina", amount: "31", payee_name: "Zed" });
      await shown(page, "#outbox", "if that is before");
      const [{ id, at, expires_at: deadline }] = (await west.call("GET", "/v1/approvals")).waiting;
      assert.ok(deadline - at <= 300_000);
      const time = new Date(deadline).toLocaleTimeString("en-GB");
      await shown(page, "#outbox", time);
      await screenshot(page, "awaits-approval");
      const second = await pageOf(t, "Approvals", ann.token, PHONE);
      await shown(second, "#approval-list td[data-label=Expires]", time);
      await press(second, "Approve");
      await shown(second, "dialog", new RegExp(`Expires.*${time}.*no such payee`));
      await screenshot(second, "approve-firm");
      await assertFits(second, "an approval");
      const { stdout, stderr } = spawnSync(TALLOW, ["approvals", id, "--config", west.config]);
      assert.match(`${stdout}${stderr}`, /Expires[^]*check says none/);
      await west.call("POST", `/v1/approvals/${id}/reject`);
    },
  );

  await t.test(
    "a firm price that expires unapproved is said to have, and is paid again with no warning",
    async (t) => {
      const page = await pageOf(t, "Pay");
      const shorten = (route) =>
        route.continue({ postData: { ...route.request().postDataJSON(), expires_in_s: 10 } });
      await page.route("**/quotes", shorten, { times: 1 });
      await payFirmly(page, { account: "amina", amount: "32" });
      await shown(page, "#outbox", /It expired at .* without approval, and nothing has been paid/);
      await screenshot(page, "expired");
      const { waiting, recent } = await west.call("GET", "/v1/approvals");
      assert.deepEqual([waiting, recent[0].approval.state], [[], "expired"]);
      await payFirmly(page, {});
      await shown(page, "#outbox", "once it is approved");
      await west.call(
        "POST",
        `/v1/approvals/${(await west.call("GET", "/v1/approvals")).waiting[0].id}/approve`,
        undefined,
        ann.token,
      );
      await shown(page, "#outbox", "Paid 32.00");
    },
  );

  for (const isDismissed of [false, true])
    await t.test(
      `a rejection on a shared browser waits for its asker${isDismissed ? ", though the approver has dismissed it" : ""}`,
      async (t) => {
        const page = await pageOf(t, "Pay");
        await pay(page, { account: "amina", to: bruno.address, amount: "33" });
        await shown(page, "#outbox", "once it is approved");
        await changeOver(page, ann.token);
        await goTo(page, "Approvals");
        await press(page, "Reject");
        await confirm(page, "Reject");
        await closed(page);
        await shown(page, "#outbox", "It was rejected");
        if (isDismissed) {
          await press(page, "Dismiss");
          await page.locator("#outbox").waitFor({ state: "hidden" });
        }
        await changeOver(page, west.token);
        await shown(page, "#outbox", /Pay 33\.00.*It was rejected by ann/);
        await screenshot(page, "rejected");
        await press(page, "Dismiss");
        assert.doesNotMatch(await page.evaluate(() => JSON.stringify(localStorage)), /payment from/);
      },
    );

  await t.test("an unfreeze that waits does not lift a later freeze", async () => {
    const set = (frozen) => west.call("PUT", "/v1/accounts/amina/freeze", { frozen });
    await set(true);
    await assert.rejects(set(false), /awaits_approval/);
    await set(true);
    const [{ id }] = (await west.call("GET", "/v1/approvals")).waiting;
    await assert.rejects(
      west.call("POST", `/v1/approvals/${id}/approve`, undefined, ann.token),
      /things have changed/,
    );
    assert.equal((await amina.call("GET", "")).frozen, true);
  });
});
