// A real browser, whose pages may reach loopback only.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after } from "node:test";
import { fileURLToPath } from "node:url";
import { chromium } from "playwright-core";
import { KES, Mesh, USD } from "../interop/support/mesh.js";

export const TALLOW =
  process.env.TALLOW ?? fileURLToPath(new URL("../../target/debug/tallow", import.meta.url));

/** Closes a script element, then runs code in two ways if anything takes it for markup. */
export const HOSTILE = `</script><img src=x onerror="window.attacked=1"><script>window.attacked=1</script>`;

export const launch = (options = {}) =>
  chromium.launch({
    ...options,
    executablePath: process.env.CHROMIUM ?? "/usr/bin/chromium",
    args: ["--disable-gpu", "--disable-quic", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"],
  });

/** An empty mesh and a browser, which last until the file's tests have ended. */
export async function setUp({ mirrors = false, ...browserOptions } = {}) {
  const [mesh, browser] = [new Mesh({ binary: TALLOW, mirrors }), await launch(browserOptions)];
  after(() => Promise.all([browser.close(), mesh.stop()]));
  return { mesh, browser };
}

/** The same with a corridor, where Amina has 500 USD in the west and Bruno an account in the east. */
export async function setUpCorridor(options = {}) {
  const { mesh, browser } = await setUp(options);
  const nodes = await mesh.corridor();
  const amina = await nodes.west.openAccount("amina", { method: USD }, "500");
  const bruno = await nodes.east.openAccount("bruno", { method: KES });
  return { mesh, browser, ...nodes, amina, bruno };
}

/** The test fails if the page throws, or breaks its content security policy. */
export async function open(test, browser, url, options = {}) {
  const context = await browser.newContext({
    viewport: { width: 1280, height: 820 },
    colorScheme: "dark",
    ...options,
  });
  const [page, errors] = [await context.newPage(), []];
  page.on("pageerror", (error) => errors.push(error.message));
  page.on(
    "console",
    (message) => /Content.Security.Policy|Trusted/i.test(message.text()) && errors.push(message.text()),
  );
  test.after(async () => {
    // A handler that is still reading an answer would fail the file once the context has closed.
    await Promise.all([context, ...context.pages()].map((it) => it.unrouteAll({ behavior: "ignoreErrors" })));
    await context.close();
    assert.deepEqual(errors, []);
  });
  await page.goto(url);
  return page;
}

/** A wait that times out says what the page showed instead. */
const explained = (page, wait) =>
  wait.catch(async (error) => {
    throw new Error(`${error.message}\nThe page showed: ${await page.locator("body").innerText()}`);
  });

export const shown = (page, selector, hasText) =>
  explained(page, page.locator(selector, { hasText }).filter({ visible: true }).first().waitFor());

/** @param {import("playwright-core").Page} page @param {string} name */
export const goTo = (page, name) => page.getByRole("link", { name }).click();

/** @param {import("playwright-core").Page} page @param {string} name */
export const press = (page, name) => explained(page, page.getByRole("button", { name }).click());

/** @param {import("playwright-core").Page} page @param {Record<string, string>} values By the fields' names. */
export async function fill(page, values) {
  for (const [name, value] of Object.entries(values)) await page.locator(`[name=${name}]`).fill(value);
}

/** @param {import("playwright-core").Page} page @param {string} verb */
export const confirm = (page, verb) => page.locator("dialog").getByRole("button", { name: verb }).click();

/** @param {import("playwright-core").Page} page */
export const closed = (page) => page.locator("dialog").waitFor({ state: "hidden" });

/** @param {import("playwright-core").Page} page @param {Record<string, string>} values For the dialog's fields. @param {string} verb */
export async function answer(page, values, verb) {
  for (const [name, value] of Object.entries(values)) await page.locator(`dialog [name=${name}]`).fill(value);
  await confirm(page, verb);
}

/** Signs out, and in again as a member of staff. @param {import("playwright-core").Page} page @param {string} token */
export async function changeOver(page, token) {
  await press(page, "Sign out");
  await page.getByLabel("Token").fill(token);
  await press(page, "Sign in");
  await shown(page, "#identity", "as ");
}

/** @param {import("playwright-core").Page} page @param {Record<string, string>} order By the fields' names. */
export async function pay(page, order) {
  await fill(page, order);
  await press(page, "Get a quote");
  await page.locator("#confirm").click();
}

/** @param {import("playwright-core").Locator} locator @returns {Promise<[number, number]>} */
export async function centreOf(locator) {
  const { x, y, width, height } = await locator.boundingBox();
  return [x + width / 2, y + height / 2];
}

/** Stops a process, and gives the way to wake it. @param {import("node:test").TestContext} t @param {import("node:child_process").ChildProcess} child */
export function hang(t, child) {
  const wake = () => child.kill("SIGCONT");
  t.after(wake);
  child.kill("SIGSTOP");
  return wake;
}

/** Holds back a page's requests, and gives the way to let them go. @param {import("playwright-core").Page} page @param {string | RegExp} pattern */
export async function holdBack(page, pattern) {
  let letGo;
  const gate = new Promise((resolve) => (letGo = resolve));
  await page.route(pattern, (route) => gate.then(() => route.continue()));
  return letGo;
}

export const PHONE = { viewport: { width: 390, height: 800 } };

/** Nothing on the page, nor any table in it, scrolls sideways. @param {import("playwright-core").Page} page @param {string} what */
export async function assertFits(page, what) {
  const tooWide = await page.evaluate(() =>
    [...document.querySelectorAll("html, .scroll, dialog")]
      .filter((it) => it.scrollWidth > it.clientWidth)
      .map((it) => it.textContent.slice(0, 60)),
  );
  assert.deepEqual(tooWide, [], what);
}

export async function assertStaysText(page, selector) {
  await shown(page, selector, HOSTILE);
  assert.equal(await page.locator(":is(main, dialog) :is(img, script)").count(), 0);
  assert.equal(await page.evaluate("window.attacked"), undefined);
}

/** Kept only if SCREENSHOTS names a folder. */
export async function screenshot(page, name) {
  if (process.env.SCREENSHOTS)
    await page.screenshot({ path: join(process.env.SCREENSHOTS, `${name}.png`), fullPage: true });
}
