// Nothing of a customer is left for the next person at the same browser.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { request } from "node:http";
import { createServer } from "node:https";
import { join } from "node:path";
import { test } from "node:test";
import { units, USD } from "../interop/support/mesh.js";
import { eventually, HOST } from "../interop/support/processes.js";
import { holdBack, open, pay, press, screenshot, setUp, shown } from "./support.js";

// Playwright turns off the cache that every ordinary browser has.
const { mesh, browser } = await setUp({ ignoreDefaultArgs: ["--disable-back-forward-cache"] });
const west = await mesh.addNode("west", [await mesh.addHub(USD)]);
const amina = await west.openAccount("amina", { method: USD }, "500");
const bruno = await west.openAccount("bruno", { method: USD });
const carol = await west.openAccount("carol", { method: USD });
const erin = await west.openAccount("erin", { method: USD });

const order = { to: carol.address, amount: "77", memo: "private matter" };
const HERS = /amina|carol|erin|77\.00|private matter/;
const home = `${west.url}/console/`;
const consoleOf = (t, { name, token }) => open(t, browser, `${home}#account=${name}&token=${token}`);

async function signIn(page, { name, token }) {
  await page.getByLabel("Token").fill(token);
  await page.locator("#owner").fill(name);
  await press(page, "Sign in");
}

/** Hidden text, fields and storage too. */
const ALL_THAT_IS_KEPT = `JSON.stringify([document.body.textContent, localStorage, sessionStorage,
  [...document.querySelectorAll("input")].map((input) => input.value)])`;

/** The node takes the payment, and the page hears nothing of it. */
async function payUnheard(page, to = carol.address) {
  await page.route("**/payments", (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await page.route("**/payments/*", (route) => route.abort());
  await pay(page, { ...order, to });
  await shown(page, "#outbox", "The outcome is unknown");
}

test("a sign-out leaves nothing of a payment, whose card comes back for its owner alone", async (t) => {
  const [page, before] = [await consoleOf(t, amina), await amina.balance()];
  await payUnheard(page);
  await press(page, "Sign out");
  await shown(page, "#sign-in");
  assert.doesNotMatch(await page.evaluate(ALL_THAT_IS_KEPT), HERS);

  await signIn(page, bruno);
  await shown(page, "#balances", "Account bruno");
  assert.ok(await page.locator("#outbox").isHidden());
  await press(page, "Sign out");
  await signIn(page, amina);
  await shown(page, "#outbox", "The outcome is unknown");
  await pay(page, order);
  await shown(page, "#outcome", "Nothing was sent");
  await page.unroute("**/payments/*");
  await shown(page, "#outbox", /private matter.*Paid 77\.00 USD/);
  assert.equal(before - (await amina.balance()), units("77"));
});

test("signing out also signs out a duplicate of the tab, even one that is away", async (t) => {
  const first = await consoleOf(t, amina);
  await shown(first, "#balances", "Account amina");
  const copies = [];
  while (copies.length < 2) {
    // A page that opens another gives it a copy of its session storage, as Duplicate does.
    const [copy] = await Promise.all([
      first.waitForEvent("popup"),
      first.evaluate(() => void open(location.href)),
    ]);
    await shown(copy, "#balances", "Account amina");
    copies.push(copy);
  }
  await copies[1].goto(`${west.url}/v1/openapi.json`);
  await press(first, "Sign out");
  await shown(copies[0], "#sign-in");
  await copies[1].goto(home);
  await shown(copies[1], "#sign-in");
  for (const copy of copies) assert.doesNotMatch(await copy.evaluate(ALL_THAT_IS_KEPT), HERS);
});

test("what a closed tab left is not shown for a token that the node has not taken", async (t) => {
  const first = await consoleOf(t, amina);
  await payUnheard(first);
  const page = await first.context().newPage();
  await first.close();
  await page.goto(home);
  await page.route("**/v1/**", (route) => route.abort());
  for (const [account, complaint] of [
    [{ name: "", token: "ж" }, "does not open this page"],
    [{ name: "", token: "wrong" }, "cannot be checked yet"],
    [{ name: "amina", token: "ж" }, "does not open that account"],
  ]) {
    await signIn(page, account);
    await shown(page, "#complaint, #trouble", new RegExp(`${complaint}|Not live`));
    assert.doesNotMatch(await page.locator("body").textContent(), HERS);
    assert.ok(await page.locator("#app").isHidden());
  }
  await screenshot(page, "refused");
});

test("a token that is pasted with curly quotes and a zero-width space signs in", async (t) => {
  const page = await open(t, browser, home);
  await signIn(page, { name: "amina", token: `“${amina.token}\u200b”` });
  await shown(page, "#balances", "Account amina");
});

test("Back does not bring the last customer out of the back/forward cache", async (t) => {
  const page = await consoleOf(t, amina);
  await pay(page, { ...order, amount: "31" });
  await shown(page, "#outcome", "Paid 31.00 USD");
  // It runs after the page's own listener, and before anything is drawn.
  await page.evaluate(`addEventListener("pageshow", () => localStorage.restored = ${ALL_THAT_IS_KEPT})`);
  await page.goto(`${home}icon.svg`);
  await page.goto(home);
  await press(page, "Sign out");
  await signIn(page, bruno);
  await shown(page, "#balances", "Account bruno");
  await page.evaluate("history.go(-2)");

  const witness = await page.context().newPage();
  await witness.goto(`${home}icon.svg`);
  const restored = await eventually(
    async () => (await witness.evaluate("localStorage.restored")) ?? assert.fail("not cached"),
  );
  assert.doesNotMatch(restored, HERS);
  await eventually(async () => assert.match(await page.evaluate("document.body.innerText"), /Account bruno/));
  assert.doesNotMatch(await page.evaluate(ALL_THAT_IS_KEPT), HERS);
});

test("a sign-out empties the screen at once, though the node is slow to give the next page", async (t) => {
  const page = await consoleOf(t, amina);
  await shown(page, "#balances", "Account amina");
  const letGo = await holdBack(page, home);
  const left = await page.evaluate(`document.getElementById("sign-out").click(), document.body.textContent`);
  letGo();
  assert.doesNotMatch(left, HERS);
  await shown(page, "#sign-in");
});

test("a token that is replaced under a dialog leaves a sign-in form that works", async (t) => {
  const dora = await west.openAccount("dora", { method: USD }, "5");
  const page = await consoleOf(t, dora);
  await press(page, "Statement");
  await shown(page, "dialog", "Closing balance");
  const token = "another-token-that-is-long-enough-0123456789";
  await west.call("PUT", "/v1/accounts/dora", { method: USD, token });
  await shown(page, "#complaint", "does not open");
  await signIn(page, { name: "dora", token });
  await shown(page, "#balances", "Account dora");
});

/** Serves the node under `/bank/`, as a reverse proxy does. */
async function proxyWithTls(t) {
  const [key, cert] = ["key.pem", "cert.pem"].map((name) => join(mesh.folder, name));
  const making = ["req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", `/CN=${HOST}`];
  execFileSync("openssl", [...making, "-keyout", key, "-out", cert], { stdio: "ignore" });
  const server = createServer({ key: readFileSync(key), cert: readFileSync(cert) }, (asked, answer) => {
    if (!asked.url.startsWith("/bank/")) return answer.writeHead(404).end();
    const { method, headers } = asked;
    const onward = request(
      west.url + asked.url.slice("/bank".length),
      { method, headers, agent: false },
      (given) => given.pipe(answer.writeHead(given.statusCode, given.headers)),
    );
    asked.pipe(onward.on("error", () => answer.destroy()));
  });
  await once(server.listen(0, HOST), "listening");
  t.after(() => server.close().closeAllConnections());
  return `https://${HOST}:${server.address().port}/bank/`;
}

test("through a proxy with TLS and a prefix, a customer pays, signs out and leaves nothing", async (t) => {
  const [url, before] = [await proxyWithTls(t), await erin.balance()];
  const page = await open(t, browser, url, { ignoreHTTPSErrors: true });
  await signIn(page, amina);
  await payUnheard(page, erin.address);
  await page.unroute("**/payments/*");
  await shown(page, "#outbox", "Paid 77.00 USD");
  assert.equal((await erin.balance()) - before, units("77"));
  await press(page, "Sign out");
  await shown(page, "#sign-in");
  assert.equal(page.url(), `${url}console/`);
  assert.doesNotMatch(await page.evaluate(ALL_THAT_IS_KEPT), HERS);
});
