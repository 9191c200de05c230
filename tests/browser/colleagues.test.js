// Two people work at once, and neither undoes unseen what the other has done.

import assert from "node:assert/strict";
import { test } from "node:test";
import { USD } from "../interop/support/mesh.js";
import { eventually } from "../interop/support/processes.js";
import {
  answer,
  assertFits,
  assertStaysText,
  changeOver,
  closed,
  confirm,
  goTo,
  holdBack,
  HOSTILE,
  open,
  PHONE,
  press,
  screenshot,
  setUpCorridor,
  shown,
} from "./support.js";

const { browser, west, maker, east, amina, bruno } = await setUpCorridor();
await east.call("PUT", "/v1/accounts/bruno/paying-out", { pays_out: true });
const hire = async (node, name, roles) => (await node.call("PUT", `/v1/tokens/${name}`, { roles })).token;

async function pageOf(t, node, name, token = node.token) {
  const page = await open(t, browser, `${node.url}/console/#token=${token}`);
  await goTo(page, name);
  return page;
}

const read = (path) => west.call("GET", path);
const LIMITS = { cap: "5000", largest_packet: "100" };

for (const { what, page: name, button, field, path, bodyOf, stored } of [
  {
    what: "capital",
    page: "Funding",
    button: `Capital in ${USD}`,
    field: "capital",
    path: `/v1/capital/${USD}`,
    bodyOf: (capital) => ({ capital }),
    stored: async () => (await read("/v1/status")).hub_accounts[0].capital,
  },
  {
    what: "a band",
    page: "Funding",
    button: `Band of ${USD}`,
    field: "min",
    path: `/v1/bands/${USD}`,
    bodyOf: (min) => ({ min }),
    stored: async () => (await read("/v1/treasury")).methods[0].band.min,
  },
  {
    what: "a lane's limit",
    page: "Peers",
    button: "Limits of maker",
    field: "hold",
    path: `/v1/peers/maker/lanes/${USD}`,
    bodyOf: (hold) => ({ ...LIMITS, hold }),
    stored: async () => (await read("/v1/peers"))[0].lanes[0].limits.hold,
  },
  {
    what: "a budget",
    page: "Books",
    button: `Set the budget in ${USD}`,
    field: "amount",
    path: `/v1/budgets/${USD}`,
    bodyOf: (amount) => ({ amount }),
    stored: async () => (await read("/v1/budgets"))[0].amount,
  },
  {
    what: "a holder's name",
    page: "Accounts",
    button: "Name on record for amina",
    field: "holder",
    path: "/v1/accounts/amina/holder",
    bodyOf: (holder) => ({ holder }),
    stored: async () => (await read("/v1/accounts/amina")).holder,
  },
])
  test(`${what} that a colleague has changed is saved only once that has been seen`, async (t) => {
    await west.call("PUT", path, bodyOf("40000.00"));
    const page = await pageOf(t, west, name);
    await press(page, button);
    await west.call("PUT", path, bodyOf("10000.00"));
    await answer(page, { [field]: "35000.00" }, "Save");
    await shown(page, "dialog", /This was not done.*it was 40000\.00, and is now 10000\.00/);
    assert.equal(await stored(), "10000.00");
    await screenshot(page, `changed-${field}`);
    await confirm(page, "Save anyway");
    await closed(page);
    assert.equal(await stored(), "35000.00");
  });

test("a colleague's words stay text", async (t) => {
  const page = await pageOf(t, west, "Accounts");
  await press(page, "Name on record for amina");
  await west.call("PUT", "/v1/accounts/amina/holder", { holder: HOSTILE });
  await answer(page, { holder: "Amina" }, "Save");
  await assertStaysText(page, "dialog");
});

test("a holder's old name stays out of the record, and one that is hidden can be replaced", async (t) => {
  await west.call("PUT", "/v1/accounts/amina/holder", { holder: "Yusuf" });
  await west.call("PUT", `/v1/accounts/amina/holder?was="Yusuf"`, { holder: "Hassan" });
  const page = await pageOf(t, west, "Accounts", await hire(west, "ida", ["accounts"]));
  await press(page, "Name on record for amina");
  await answer(page, { holder: "Odhiambo" }, "Save");
  await closed(page);
  assert.equal((await read("/v1/accounts/amina")).holder, "Odhiambo");
  const actions = JSON.stringify(await read("/v1/actions"));
  assert.match(actions, /amina\/holder/);
  assert.doesNotMatch(actions, /Yusuf|Hassan/);
});

test("a change whose answer was lost is not taken for a colleague's", async (t) => {
  const page = await pageOf(t, west, "Funding");
  await press(page, `Capital in ${USD}`);
  await page.route("**/v1/capital/*", (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await answer(page, { capital: "36000" }, "Save");
  await shown(page, "dialog", "safe to repeat");
  await confirm(page, "Save");
  await closed(page);
});

test("two relays that are barred within one round trip both stay barred", async (t) => {
  t.after(() => west.call("PUT", "/v1/relays", {}));
  const [pages, gates] = [[], []];
  for (const { id } of [maker, east]) {
    const page = await pageOf(t, west, "Network");
    gates.push(await holdBack(page, /v1\/relays/));
    await page.locator(`[name=bar][value="${id}"]`).click();
    await Promise.all([page.waitForRequest(/v1\/relays/), confirm(page, "Bar")]);
    pages.push(page);
  }
  gates.forEach((letGo) => letGo());
  await Promise.all(pages.map(closed));
  assert.deepEqual((await read("/v1/settings")).relays.never.toSorted(), [maker.id, east.id].toSorted());
});

for (const [name, verb, subject, path, field, stored] of [
  [
    "Peers",
    "Unfreeze",
    "maker",
    "/v1/peers/maker/freeze",
    "frozen",
    async () => (await read("/v1/peers"))[0],
  ],
  ["Accounts", "Unfreeze", "amina", "/v1/accounts/amina/freeze", "frozen", () => read("/v1/accounts/amina")],
  [
    "Accounts",
    "Stop screening",
    "amina",
    "/v1/accounts/amina/screening",
    "screened",
    () => read("/v1/accounts/amina"),
  ],
])
  test(`"${verb} ${subject}" lifts no order but the one that was seen, and a new one is never stale`, async (t) => {
    await west.call("PUT", path, { [field]: true });
    const page = await pageOf(t, west, name);
    await press(page, `${verb} ${subject}`);
    await west.call("PUT", path, { [field]: false });
    await west.call("PUT", `${path}?was=1`, { [field]: true });
    await confirm(page, verb);
    await shown(page, "dialog", `It was ${field} again at`);
    assert.equal((await stored())[field], true);
    await confirm(page, `${verb} anyway`);
    await closed(page);
    assert.equal((await stored())[field], false);
  });

const remit = (name) =>
  amina.call("POST", "/payments", {
    key: name,
    memo: name,
    to: bruno.address,
    amount: "3",
    mode: "atomic",
    payee: { name },
  });
const payoutOf = async ({ id }) => (await bruno.call("GET", `/reviews/${id}`)).payout;
const inRow = (page, hasText, name) =>
  page.locator("#remittances tr", { hasText }).getByRole("button", { name }).click();

async function tillOf(t, token) {
  const page = await pageOf(t, east, "Pay", token);
  await page.locator("#chooser").selectOption("bruno");
  await shown(page, "#remittances");
  return page;
}

async function take(page, name) {
  await inRow(page, name, "Take");
  await confirm(page, "Take");
  await shown(page, "#remittances tr", new RegExp(`takenby you.*${name}`));
}

test("what one clerk has taken goes back by another only as an override, which takes the role", async (t) => {
  const payment = await remit("Wanjiru");
  const [first, second] = [await hire(east, "joy", ["payments"]), await hire(east, "ken", ["payments"])];
  await take(await tillOf(t, first), "Wanjiru");
  assert.equal((await payoutOf(payment)).taken_by, "joy");
  const path = `/v1/accounts/bruno/remittances/${payment.id}/returned`;
  for (const token of [second, east.token, bruno.token])
    await assert.rejects(
      east.call("POST", path, { reason: "no", state: "taken" }, token),
      /forbidden.*taken by joy/,
    );

  async function override(token) {
    const page = await tillOf(t, token);
    await shown(page, "#remittances tr", "by joy");
    assert.equal(await page.locator("#remittances [name=return]").count(), 0);
    await inRow(page, "Wanjiru", "Override");
    await answer(page, { reason: "not collected" }, "Override and return");
    await page.locator("dialog [name=override]").check();
    assert.equal((await payoutOf(payment)).state, "taken");
    await screenshot(page, "override");
    await confirm(page, "Override and return");
    return page;
  }
  await shown(await override(second), "dialog", /Nothing was changed.*role accounts/);
  await closed(await override(await hire(east, "lea", ["payments", "accounts"])));
  assert.equal((await payoutOf(payment)).state, "returned");
});

test("of clerks who share the account's token, only the taker returns it, even after a reload", async (t) => {
  const link = `${east.url}/console/#account=bruno&token=${bruno.token}`;
  const [payment, first, second] = [
    await remit("Njeri"),
    await open(t, browser, link),
    await open(t, browser, link, PHONE),
  ];
  await take(first, "Njeri");
  await inRow(second, "Njeri", "Override");
  await shown(second, "dialog", "Only whoever took it can return it");
  await assertFits(second, "a remittance that another has taken");
  const other = { reason: "no", state: "taken", taken_under: "mine", override: true };
  await assert.rejects(bruno.call("POST", `/remittances/${payment.id}/returned`, other), /another clerk/);
  await first.reload();
  await inRow(first, "Njeri", "Return");
  await answer(first, { reason: "not collected" }, "Return");
  await closed(first);
  assert.equal((await payoutOf(payment)).state, "returned");
});

test("a least that a colleague has accepted for a return is not replaced unseen", async (t) => {
  await eventually(async () => assert.deepEqual((await read("/v1/returns")).payments, []));
  const { id } = await remit("Otieno");
  await maker.call("POST", "/v1/maker/adjustments", "pause");
  t.after(() => maker.call("POST", "/v1/maker/adjustments", "resume"));
  await bruno.call("POST", `/remittances/${id}/returned`, { reason: "closed" });
  const page = await pageOf(t, west, "Books");
  await press(page, "Accept less");
  await amina.call("POST", "/payments/Otieno/accept?minimum=2");
  await answer(page, { minimum: "2.50" }, "Accept");
  await shown(page, "dialog", "and is now 2.00");
  assert.equal((await amina.call("GET", "/payments/Otieno")).return.minimum, "2.00");
});

const SALE = "Record a sale of KES";
const hedges = async () => (await maker.call("GET", "/v1/maker/hedges")).entries.length;

async function recordUnheard(page, lose) {
  await page.route(/maker\/hedges$/, lose, { times: 1 });
  await press(page, SALE);
  await answer(page, { amount: "4321", price: "0.008" }, "Record");
  await shown(page, "dialog", "may have been done");
}

test("a hedge that never reached the node can be discarded, once it can no longer arrive", async (t) => {
  const page = await pageOf(t, maker, "Desk");
  await page.clock.setFixedTime(Date.now());
  await recordUnheard(page, (route) => route.abort());
  await screenshot(page, "hedge-unanswered");
  await confirm(page, "Discard it");
  await confirm(page, "Discard");
  await shown(page, "dialog", "it may still be on its way");
  await page.clock.setFixedTime(Date.now() + 60_000);
  await confirm(page, "Discard");
  await shown(page, "dialog", "It has not been recorded");
  await confirm(page, "Close");
  await press(page, SALE);
  assert.equal(await page.locator("dialog [name=amount]").inputValue(), "");
  assert.equal(await hedges(), 0);
});

test("an unanswered hedge is not offered to the next person, and its dealer learns that it arrived", async (t) => {
  const page = await pageOf(t, maker, "Desk");
  await recordUnheard(page, (route) => route.fetch().then(() => route.abort()));
  await confirm(page, "Cancel");
  await changeOver(page, await hire(maker, "max", ["treasury"]));
  assert.doesNotMatch(await page.evaluate(() => JSON.stringify(localStorage)), /amount/);
  await goTo(page, "Desk");
  await press(page, SALE);
  assert.equal(await page.locator("dialog [name=amount]").inputValue(), "");
  await confirm(page, "Cancel");
  await changeOver(page, maker.token);
  await goTo(page, "Desk");
  await press(page, SALE);
  assert.deepEqual(await page.locator("dialog button").allInnerTexts(), ["Cancel", "Discard"]);
  await confirm(page, "Discard");
  await shown(page, "dialog", "It did arrive");
  assert.equal(await hedges(), 1);
});
