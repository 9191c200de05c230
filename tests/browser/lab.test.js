import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { pathToFileURL } from "node:url";
import { eventually, start } from "../interop/support/processes.js";
import { HOSTILE, launch, open, screenshot, shown, TALLOW } from "./support.js";

const folder = mkdtempSync(join(tmpdir(), "tallow-browser-"));
const browser = await launch();
after(async () => {
  await browser.close();
  rmSync(folder, { recursive: true });
});
const tallow = (...args) => execFileSync(TALLOW, args, { cwd: folder });

test("the map shows a payment's path and a node's fall, and leads to each console", async (t) => {
  start(TALLOW, ["up", "--dir", join(folder, "net")]);
  t.after(() => tallow("down", "--dir", "net"));
  const { map, nodes, hubs } = await eventually(() => JSON.parse(readFileSync(join(folder, "net/net.json"))));
  assert.equal((await fetch(new URL("/v1/map", map))).status, 401);
  const page = await open(t, browser, map);
  await shown(page, ".tile", /Nodes up12 of 12/);
  assert.equal(await page.locator("#map line").count(), nodes.flatMap(({ peers }) => peers).length / 2);
  assert.equal(await page.locator("#map .busy").count(), 0);

  const [from, to] = nodes.slice(-2);
  tallow("pay", "-c", from.config, to.account.address, "100", from.account.method.split("@")[0]);
  await page.locator("#map .busy").first().waitFor({ state: "attached" });
  await screenshot(page, "map");

  process.kill(to.pid, "SIGKILL");
  await shown(page, "#map .silent", to.name);
  await shown(page, ".tile", /In holds.*at the 11 nodes that answer/);
  await page.locator(`#map [href="#${to.name}"] circle`).last().click();
  await shown(page, "#details tbody tr", /unknown$/);

  await shown(page, ".tile", /Hubs up3 of 3/);
  process.kill(hubs[0].pid, "SIGSTOP");
  await shown(page, "#map .hub.bad", hubs[0].hub);
  await page.locator("#map .hub.bad rect").click();
  await shown(page, "#details", new RegExp(`Hub ${hubs[0].hub}.*unknown`));
  await screenshot(page, "map-hub");
  process.kill(hubs[0].pid, "SIGCONT");
  await shown(page, ".tile", /Hubs up3 of 3/);
  await page.locator(`#map [href="#${from.name}"] circle`).last().click();
  const opened = page.waitForEvent("popup");
  await page.getByRole("link", { name: "Open its console" }).click();
  await shown(await opened, "#identity", from.id.slice(0, 8));
  await screenshot(page, "map-chosen");
});

test("while the mirrors hang, the map names them and counts no node as down", async (t) => {
  start(TALLOW, ["up", "--dir", join(folder, "hung"), "--nodes", "4", "--hubs", "1"]);
  t.after(() => tallow("down", "--dir", "hung"));
  const { map, nodes, mirrors } = await eventually(() =>
    JSON.parse(readFileSync(join(folder, "hung/net.json"))),
  );
  const page = await open(t, browser, map);
  await shown(page, ".tile", /Nodes up4 of 4/);
  const [{ name, api, admin_token: token }] = nodes;
  const signal = (which) => mirrors.forEach(({ pid }) => process.kill(pid, which));
  signal("SIGSTOP");
  try {
    // An idle node has nothing to record.
    const change = { method: "PUT", headers: { authorization: `Bearer ${token}` }, body: '{"frozen":true}' };
    void fetch(`${api}/v1/accounts/main/freeze`, change).catch(() => {});
    await shown(page, ".tile", /Nodes up4 of 4\d can record nothing/);
    await page.locator(`#map [href="#${name}"] circle`).last().click();
    await shown(page, "#details", /mirrors/);
    await screenshot(page, "map-mirrors");
  } finally {
    signal("SIGCONT");
  }
});

test("a standby says what it is, and its primary says that it has one", async (t) => {
  const sizes = ["--nodes", "3", "--hubs", "1", "--set", 'network.standbys="all"'];
  start(TALLOW, ["up", "--dir", join(folder, "twins"), ...sizes]);
  t.after(() => tallow("down", "--dir", "twins"));
  const [node] = (await eventually(() => JSON.parse(readFileSync(join(folder, "twins/net.json"))))).nodes;
  const consoleOf = (name) => {
    const config = readFileSync(join(folder, "twins", name, "tallow.toml"), "utf8");
    const [, api] = config.match(/\[api\][^[]*?listen = "(.*)"/);
    return open(t, browser, `http://${api}/console/#token=${node.admin_token}`);
  };
  const [primary, standby] = [await consoleOf(node.name), await consoleOf(`${node.name}-2`)];
  await shown(primary, "#identity", "primary, instance 1");
  await shown(primary, ".tile", /Standbys ready1a takeover is possible/);
  await shown(standby, "#identity", "standby, instance 2");
  await shown(standby, ".tile", /Primaryup/);
  await shown(standby, ".tile", /Peers upunknown/);
  await screenshot(standby, "standby");
  process.kill(node.pid, "SIGKILL");
  await shown(standby, "#identity", "primary, instance 2");
  await shown(standby, "#problems", "no standby could take over");
});

test("a report is one file with plots, which fetches nothing and keeps a hostile title as text", async (t) => {
  const scenario = `${HOSTILE.replaceAll("/", "")}<!--.toml`;
  const network =
    "[network]\nnodes = 8\nhubs = 2\nmethods = 3\ncountries = 3\npeers = [3, 200]\nmaker_share = 0.25";
  writeFileSync(
    join(folder, scenario),
    `${network}\n[traffic]\nseconds = 5\npackets_per_s = 300\n[expect]\noffered = { max = 1 }\n`,
  );
  tallow("sim", scenario, "--html", "report.html", "--report", "report.json");
  const report = JSON.parse(readFileSync(join(folder, "report.json")));

  const page = await open(t, browser, pathToFileURL(join(folder, "report.html")).href, { offline: true });
  await shown(page, "h1", scenario);
  await shown(page, "header", /audit clean1 missed/);
  await shown(
    page,
    ".tile",
    `${report.fulfilled.toLocaleString("en")} of ${report.offered.toLocaleString("en")}`,
  );
  await shown(page, "tr", /^coresnot measured/);
  assert.ok((await page.locator("canvas").count()) >= 2);
  assert.equal(await page.evaluate("window.attacked"), undefined);
});
