// What the console advises about a file's rows, which only `tallow pay --file` can pay once.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { eventually } from "../interop/support/processes.js";
import { open, pay, setUpCorridor, shown, TALLOW } from "./support.js";

const { browser, west, east, amina, bruno } = await setUpCorridor();

const tallow = (node, ...args) => execFileSync(TALLOW, [...args, "--config", node.config], { stdio: "pipe" });
const read = (key) => amina.call("GET", `/payments?${new URLSearchParams({ key })}`);
const pageOf = (t) => open(t, browser, `${west.url}/console/#account=amina&token=${amina.token}`);

function payRow(row, ...flags) {
  const file = join(west.folder, "rows.csv");
  writeFileSync(file, `key,to,amount,asset,memo,payee_name\n${row}\n`);
  tallow(west, "pay", "-a", "amina", "--file", file, "--retry-failed", ...flags);
}

async function sendBack(key) {
  tallow(east, "remittance", "return", "-a", "bruno", (await read(key)).id, "--reason", "not collected");
  await eventually(async () => assert.equal((await read(key)).outcome, "back"));
}

async function adviceOn(page, hasText) {
  await page.locator("#history tr", { hasText }).getByRole("button").click();
  await shown(page, "dialog", "What to do");
  return /What to do\s+(.*)/.exec(await page.locator("dialog").innerText())[1];
}

function assertSendsToTheFile(advice) {
  assert.doesNotMatch(advice, /new quote|larger amount/);
  assert.match(advice, /a later try may have paid it.*--retry-failed.*--cancel/);
}

test("a returned row that its next try has paid is not to be paid again", async (t) => {
  tallow(east, "account", "pays-out", "bruno");
  const run = () => payRow(`a,${bruno.address},10,USD,wages,Juma`, "--key", "may", "--atomic");
  run();
  await sendBack("may/a");
  run();
  assert.equal((await read("may/a (try 2)")).state, "complete");
  assertSendsToTheFile(await adviceOn(await pageOf(t), /returnedwages/));
});

test("a failed row is left to its file, even if that has no key", async (t) => {
  assert.throws(() => payRow(`rent,${bruno.address}x,10,USD,rent,`));
  const advice = await adviceOn(await pageOf(t), /failedrent/);
  assert.ok(advice.startsWith((await read("rent")).failure.advice), advice);
  assertSendsToTheFile(advice);
});

test("whatever stopped a row, the console does not offer to pay it", async (t) => {
  const [page, row] = [await pageOf(t), await read("rent")];
  const adviceFor = async (payment) => (await import("/console/entries.js")).adviceFor(payment);
  for (const code of ["F04", "R01", "T01"]) {
    const failure = { code, advice: "Pay under a new key." };
    assertSendsToTheFile(await page.evaluate(adviceFor, { ...row, failure }));
  }
});

test("what was sent from the console is tried again there", async (t) => {
  const page = await pageOf(t);
  await pay(page, { to: bruno.address, amount: "7", memo: "gift", payee_name: "Juma" });
  await shown(page, "#history tr", /waitinggift/);
  const [{ sent }] = (await amina.call("GET", "/history?kind=sent&search=gift")).entries;
  await sendBack(sent.order.key);
  assert.match(await adviceOn(page, /returnedgift/), /Get a new quote to try again/);
});
