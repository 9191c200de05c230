import assert from "node:assert/strict";
import { test } from "node:test";
import { units } from "../interop/support/mesh.js";
import {
  assertFits,
  assertStaysText,
  goTo,
  HOSTILE,
  open,
  PHONE,
  screenshot,
  setUpCorridor,
  shown,
} from "./support.js";

const { browser, west, maker, east, amina, bruno } = await setUpCorridor();

const consoleOf = (t, node, token = node.token, options = {}) =>
  open(t, browser, `${node.url}/console/#token=${token}`, options);

async function quote(page, amount, memo = "") {
  await goTo(page, "Pay");
  for (const [name, value] of Object.entries({ account: "amina", to: bruno.address, amount, memo })) {
    await page.locator(`[name=${name}]`).fill(value);
  }
  await page.getByRole("button", { name: "Get a quote" }).click();
}

test("only an operator's token opens the operator's pages, and it stays out of the address", async (t) => {
  const page = await open(t, browser, west.url);
  const signIn = async (token) => {
    await page.getByLabel("Token").fill(token);
    await page.getByRole("button", { name: "Sign in" }).click();
  };
  await signIn(amina.token);
  await shown(page, "#complaint", "does not open");
  assert.ok(await page.locator("#app").isHidden());
  await screenshot(page, "sign-in");

  await signIn(west.token);
  await shown(page, ".tile", /Peers up1 of 1/);
  await page.getByRole("button", { name: "Sign out" }).click();
  await shown(page, "#sign-in");

  const linked = await consoleOf(t, west);
  await shown(linked, ".tile");
  assert.equal(linked.url(), `${west.url}/console/`);
});

test("the policy lets no string become markup, even from the page's own script", async (t) => {
  const page = await browser.newPage();
  t.after(() => page.close());
  await page.goto(`${west.url}/console/`);
  await assert.rejects(
    page.evaluate((text) => (document.body.innerHTML = text), HOSTILE),
    /TrustedHTML/,
  );
});

test("a quoted payment arrives, and a hostile memo stays text at both ends", async (t) => {
  const [page, before] = [await consoleOf(t, west), await bruno.balance()];
  await quote(page, "12.50", HOSTILE);
  await shown(page, "#quote", /at least 1,5\d\d\.\d+ KES/);
  assert.equal(await bruno.balance(), before);
  await screenshot(page, "quote");
  await page.getByRole("button", { name: "Pay 12.50 USD" }).click();
  await shown(page, "#outcome .good", /and 1,5\d\d\.\d\d KES arrived/);
  const arrived = await page.locator("#outcome [title]").getAttribute("title");
  assert.equal((await bruno.balance()) - before, units(arrived.replace(",", "")));
  await assertStaysText(page, "#statement");

  const receiver = await consoleOf(t, east);
  await goTo(receiver, "Pay");
  await receiver.locator("[name=account]").fill("bruno");
  await assertStaysText(receiver, "#statement");
  await screenshot(receiver, "received");

  await quote(page, HOSTILE);
  await shown(page, "#outcome", "No quote");
  await assertStaysText(page, "#statement");
});

test("an edit withdraws the quote, and the read token cannot pay", async (t) => {
  const [page, before] = [await consoleOf(t, west, west.setting("read_token")), await amina.balance()];
  await quote(page, "1");
  await shown(page, "#confirm");
  await page.locator("[name=amount]").fill("100");
  assert.ok(await page.locator("#confirm").isHidden());
  await quote(page, "1");
  await page.locator("#confirm").click();
  await shown(page, "#outcome", "the read token changes nothing");
  assert.ok(await page.locator("#outbox").isHidden());
  assert.equal(await amina.balance(), before);
});

test("it shows exposure against the bound, the holds and the ladders", async (t) => {
  const page = await consoleOf(t, maker, maker.token, { colorScheme: "light" });
  await goTo(page, "Peers");
  await shown(page, "#lanes tr", /west.*USD@york.*6\d%[\d,.]+15,000\.00/);
  await page.getByLabel("Filter").fill("kes");
  assert.deepEqual(await page.locator("#lanes td:first-child").allTextContents(), ["east"]);

  await goTo(page, "Funding");
  await shown(page, ".card", /KES@nairobi.*hub up.*Free at the hub.*east100%.*1,250,000\.00/);
  await goTo(page, "Prices");
  await shown(page, ".card", /Ladders of this node.* old.*KES@nairobi.*Ask .*Mid 0\.00800000.*Bid /);
  await shown(page, ".card", /Risk.*Loss in USD.*10,000\.00/);
  await screenshot(page, "prices-light");
});

test("it fits a telephone", async (t) => {
  const pages = {
    Overview: "#notices td",
    Peers: "#lanes td",
    Funding: "#funding-page td",
    Books: "#books-page td",
    Prices: "#rates td",
    Accounts: "#account-list td",
    Pay: "#history td",
  };
  for (const [width, options] of Object.entries({ phone: PHONE, desk: {} })) {
    for (const [name, content] of Object.entries(pages)) {
      const page = await consoleOf(t, ["Accounts", "Pay"].includes(name) ? west : maker, undefined, options);
      await (name === "Pay" ? quote(page, "1") : goTo(page, name));
      await shown(page, name === "Pay" ? "#confirm" : "nav [aria-current]", name);
      await shown(page, content);
      await screenshot(page, `${width}-${name.toLowerCase()}`);
      await assertFits(page, `${name} on a ${width}`);
      await page.close();
    }
  }
});

test("a node that names its problems is not said to be silent", async (t) => {
  const [page, message] = [await consoleOf(t, west), "no mirror answers"];
  await page.route("**/v1/**", async (route) => {
    if (route.request().url().endsWith("/journal")) return route.continue();
    if (!route.request().url().includes("/status"))
      return route.fulfill({ status: 503, json: { error: { message } } });
    const status = await (await route.fetch()).json();
    await route.fulfill({ json: { ...status, problems: [message, "the disk is slow"] } });
  });
  await page.reload();
  await shown(page, "#trouble", message);
  assert.equal(await page.locator("#problems").innerText(), "the disk is slow");
  await shown(page, ".tile", /Peers up1 of 1/);
  await page.unrouteAll({ behavior: "wait" });
});

test("it follows rejects and a peer's fall, and says when its own node has gone", async (t) => {
  const page = await consoleOf(t, west);
  await shown(page, "#traffic canvas");
  await maker.stop();
  await shown(page, "#notices tr", /Peer downmaker/);
  await shown(page, ".tile", /Peers up0 of 1/);
  const prepare = { method: "POST", headers: { authorization: `Bearer ${amina.token}` }, body: unroutable() };
  await fetch(amina.ilp, prepare);
  await shown(page, "#rejects tr", /F02 No route/);

  await west.stop();
  await shown(page, "#trouble", "Not live");
  await west.start();
  await page.locator("#trouble").waitFor({ state: "hidden" });
});

/** An ILP Prepare for an address that no route covers. */
function unroutable() {
  const expiry = new Date(Date.now() + 10_000).toISOString().replaceAll(/\D/g, "");
  const body = Buffer.concat([
    Buffer.of(0, 0, 0, 0, 0, 0, 0, 1),
    Buffer.from(expiry),
    Buffer.alloc(32),
    Buffer.from("\x09g.nowhere\0"),
  ]);
  return Buffer.concat([Buffer.of(12, body.length), body]);
}
