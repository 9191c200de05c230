// An operator's staff can reach, read and act on what the pages show.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { KES, USD } from "../interop/support/mesh.js";
import { confirm, fill, goTo, open, press, setUpCorridor, shown, TALLOW } from "./support.js";

const { browser, west, maker, east, amina, bruno } = await setUpCorridor();
const ann = JSON.parse(execFileSync(TALLOW, ["token", "new", "--json"]));
const auditor = await west.call("PUT", "/v1/tokens/auditor", { read_only: true });
const LIMITS = { hold: "10000", cap: "5000", largest_packet: "100" };

async function pageOf(t, node, name, token = node.token) {
  const page = await open(t, browser, `${node.url}/console/#token=${token}`);
  await goTo(page, name);
  return page;
}

async function save(page, values) {
  await fill(page, values);
  await confirm(page, "Save");
  await page.locator("dialog").waitFor({ state: "hidden" });
}

const bandOf = async (method) =>
  (await maker.call("GET", "/v1/treasury")).methods.find((it) => it.method === method).band;

test("the limit that holds a lane's bound up can be seen, lowered and removed", async (t) => {
  await west.call("PUT", `/v1/peers/maker/lanes/${USD}`, { ...LIMITS, cap_in: "8000" });
  const page = await pageOf(t, west, "Peers");
  for (const [was, cap_in, bound] of [
    ["8000.00", "6000", "16,000.00"],
    ["6000.00", "", "15,000.00"],
  ]) {
    await press(page, "Limits of maker");
    assert.equal(await page.locator("[name=cap_in]").inputValue(), was);
    await save(page, { cap_in });
    await shown(page, "#lanes", bound);
  }
});

test("a band that has only a most can be emptied", async (t) => {
  await maker.call("PUT", `/v1/bands/${KES}`, { max: "90" });
  const page = await pageOf(t, maker, "Funding");
  await shown(page, "#treasury", "to 90.00");
  await press(page, `Band of ${KES}`);
  await save(page, { max: "" });
  assert.equal(await bandOf(KES), null);
});

test("the treasury's banner writes amounts as the page does", async (t) => {
  await east.call("PUT", `/v1/bands/${KES}`, { max: "90" });
  const page = await pageOf(t, east, "Funding");
  const banner = await page.locator("#problems p", { hasText: "the funds there" }).innerText();
  assert.match(banner, /\d,\d{3}\.\d\d KES.* are [\d,]+,\d{3}\.\d\d\b/);
});

test("a change that comes between a dialog's read and its write is kept", async (t) => {
  const set = (max) => maker.call("PUT", `/v1/bands/${USD}`, { min: "1", max });
  await set("90");
  const page = await pageOf(t, maker, "Funding");
  await page.route("**/v1/bands/*", (route) => set("70").then(() => route.continue()));
  await press(page, `Band of ${USD}`);
  await save(page, { min: "2" });
  assert.equal((await bandOf(USD)).max, "70.00");
});

test("a relay that is barred elsewhere shows within three refreshes", async (t) => {
  const page = await pageOf(t, west, "Network");
  await shown(page, "#nodes", "maker");
  await west.call("PUT", "/v1/relays", { never: [east.id] });
  t.after(() => west.call("PUT", "/v1/relays", {}));
  for (let begun = 0; begun < 4; begun++) await page.waitForRequest("**/v1/status*");
  assert.match(await page.locator("#nodes").innerText(), /barred/);
});

test("a lane's badge stands apart from its method", async (t) => {
  await west.call("PUT", "/v1/peers/east", { key: east.key, lanes: { [USD]: LIMITS } });
  const badge = (await pageOf(t, west, "Peers")).locator("#lanes .badge", { hasText: "not agreed" });
  assert.notEqual(await badge.evaluate((it) => getComputedStyle(it).marginLeft), "0px");
});

test("the header says who is signed in", async (t) => {
  for (const [token, name] of [
    [auditor.token, /as auditor/],
    [west.token, /as \(admin\)/],
  ]) {
    const page = await pageOf(t, west, "Overview", token);
    assert.match(await page.locator("#identity").innerText(), name);
  }
});

test("what waits for a review and what waits to be paid out are two sums", async (t) => {
  const till = await west.openAccount("till", { method: USD });
  await west.call("PUT", "/v1/accounts/till/paying-out", { pays_out: true });
  await amina.call("POST", "/payments", { key: "due", to: till.address, amount: "5" });
  await west.call("PUT", "/v1/accounts/till/screening", { screened: true });
  const { id } = await amina.call("POST", "/payments", { key: "held", to: till.address, amount: "12" });
  const listed = String(execFileSync(TALLOW, ["accounts", "--config", west.config]));
  assert.match(listed, /\(12\.00 held for review\) \(5\.00 to pay out\)/);
  const page = await pageOf(t, west, "Accounts");
  await shown(page, "#account-list tr", /till.*12\.00 held for review5\.00 to pay out/);
  await west.call("POST", `/v1/accounts/till/reviews/${id}/release`);
  await shown(page, "#account-list tr", /till.*york17\.00 to pay out/);
});

test("under a policy", async (t) => {
  await west.call("PUT", "/v1/relays", { never: [maker.id] });
  await west.call("PUT", "/v1/tokens/ann", { roles: ["approver"], hash: ann.hash });
  await west.call("PUT", "/v1/policy", {});
  await assert.rejects(west.call("PUT", "/v1/relays", {}));

  await t.test("a read-only token is not sent to the admin's, which cannot approve either", async (t) => {
    const page = await pageOf(t, west, "Approvals", auditor.token);
    await press(page, "Approve");
    await confirm(page, "Approve");
    assert.match(
      await page.locator("dialog .bad").innerText(),
      /auditor changes nothing: use one whose role/,
    );
  });

  await t.test("an approver reads a relay's name", async (t) => {
    const page = await pageOf(t, west, "Approvals", ann.token);
    await press(page, "Approve");
    assert.match(await page.locator("dialog").innerText(), new RegExp(`${maker.id} \\(maker\\)`));
  });

  await t.test("an approver reads a minimum's currency", async (t) => {
    const page = await pageOf(t, west, "Approvals", ann.token);
    for (const [amount, to] of [
      ["21", KES],
      ["22", bruno.address],
    ]) {
      await assert.rejects(
        west.call("POST", "/v1/accounts/amina/payments", { key: amount, to, amount, minimum: "2000" }),
      );
      await page
        .locator("tr", { hasText: `Pay ${amount}` })
        .getByRole("button", { name: "Approve" })
        .click();
      assert.match(await page.locator("dialog").innerText(), /at least 2000\.00 KES@nairobi must arrive/);
      await page.keyboard.press("Escape");
    }
  });

  await t.test("a request after the oldest hundred can be approved", async (t) => {
    for (let number = 0; number < 110; number++)
      await assert.rejects(
        west.call("POST", "/v1/accounts/amina/credits", { key: `gift ${number}`, amount: "1" }),
      );
    const { next } = await west.call("GET", "/v1/approvals");
    const { id } = (await west.call("GET", `/v1/approvals?after=${next}`)).waiting.findLast((it) =>
      /credit/i.test(it.summary),
    );
    const page = await pageOf(t, west, "Approvals", ann.token);
    await press(page, "Next");
    await page.locator(`[name=approve][value="${id}"]`).click();
    await confirm(page, "Approve");
    await shown(page, "#approval-list", "approved by ann");
    await press(page, "Previous");
    await page.locator("[name=approve]").nth(99).waitFor();
  });
});
