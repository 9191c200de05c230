// An invoice is paid atomically, and screening returns it from the console.
import assert from "node:assert/strict";
import { test } from "node:test";
import { USD } from "../interop/support/mesh.js";
import { eventually } from "../interop/support/processes.js";
import { confirm, goTo, open, press, setUpCorridor } from "./support.js";

const { browser, west, east, amina, bruno } = await setUpCorridor();

test("the payer of a returned invoice hears of it, and has her fee back", async (t) => {
  await west.openAccount("fees", { method: USD });
  await west.call("PUT", "/v1/accounts/amina/fee", {
    fixed: { [USD]: "5" },
    share_ppm: 0,
    credit_to: "fees",
  });
  await east.call("PUT", "/v1/accounts/bruno/screening", { screened: true });
  const invoice = await bruno.call("POST", "/invoices", { key: "i", amount: "2500" });
  const order = { key: "k", to: bruno.address, amount: "30", deliver: "2500", mode: "atomic" };
  const { id } = await amina.call("POST", "/payments", { ...order, invoice: invoice.id });
  const page = await open(t, browser, `${east.url}/console/#token=${east.token}`);
  await goTo(page, "Accounts");
  await press(page, "Return");
  await confirm(page, "Return");
  const review = () => east.call("GET", `/v1/accounts/bruno/reviews/${id}`);
  await eventually(async () => assert.equal((await review()).state, "returned"));
  await eventually(async () => assert.equal((await amina.call("GET", "/payments/k")).outcome, "back"));
  assert.ok(Number(await amina.balance()) / 1e9 > 499);
});

test("advice not to pay again reaches the page", async (t) => {
  const page = await open(t, browser, `${west.url}/console/#token=${west.token}`);
  const failure = {
    code: "F00",
    next_step: "do_not_pay",
    advice: "Do not pay under a new key: it has been paid.",
  };
  const payment = {
    ...(await amina.call("GET", "/payments/k")),
    state: "failed",
    outcome: "failed",
    failure,
  };
  const adviceFor = async (payment) => (await import("/console/entries.js")).adviceFor(payment);
  assert.equal(await page.evaluate(adviceFor, payment), "Do not pay again: it has been paid.");
});
