// What is listed can be found, told apart and read.

import assert from "node:assert/strict";
import { test } from "node:test";
import { KES, USD } from "../interop/support/mesh.js";
import { eventually } from "../interop/support/processes.js";
import { fill, goTo, hang, open, press, screenshot, setUpCorridor, shown } from "./support.js";

const { browser, west, maker, east, amina, bruno } = await setUpCorridor({ mirrors: true });

async function pageOf(t, node, name, options = {}) {
  const page = await open(t, browser, `${node.url}/console/#token=${node.token}`, options);
  await goTo(page, name);
  return page;
}

async function aminasPage(t) {
  const page = await pageOf(t, west, "Pay");
  await fill(page, { account: "amina" });
  await shown(page, "#balances", "Account amina");
  return page;
}

/** The page is given what `edit` makes of the node's answer. */
const rewrite = (page, pattern, edit) =>
  page.route(pattern, async (route) => {
    const answer = await route.fetch().then(
      (it) => it.json(),
      () => undefined,
    );
    await route.fulfill({ json: answer && edit(answer) }).catch(() => {});
  });

const column = (page, table, number) => page.locator(`${table} td:nth-child(${number})`).allInnerTexts();

test("a transfer that came through the hub names its sender", async (t) => {
  await west.openAccount("watched", { method: USD });
  await west.call("PUT", "/v1/accounts/watched/screening", { screened: true });
  const sender = await maker.openAccount("sender", { method: USD }, "40");
  await sender.call("POST", "/payouts", { key: "in", amount: "40", to: west.key, memo: "watched" });
  const page = await pageOf(t, west, "Accounts");
  await shown(page, "#reviews tr", `hub account ${maker.key}`);
  await screenshot(page, "hub-transfer");
  await press(page, "Release");
  await shown(page, "dialog", `hub account ${maker.key}`);
});

test("lanes sort by worth, or without prices by their share of the bound", async (t) => {
  const exposures = { [KES]: ["129000.00", "1000000.00"], [USD]: ["17830.00", "20000.00"] };
  for (const isPriced of [true, false]) {
    const page = await pageOf(t, maker, "Overview");
    await rewrite(page, "**/v1/peers", (peers) => {
      for (const lane of peers.flatMap((peer) => peer.lanes))
        [lane.exposure, lane.bound] = exposures[lane.method];
      return peers;
    });
    if (!isPriced) await rewrite(page, "**/v1/prices*", (prices) => ({ ...prices, snapshots: [] }));
    await goTo(page, "Peers");
    for (const table of ["#lanes", "#totals"]) {
      await page.locator(table).getByRole("button", { name: "Exposure" }).click();
      assert.match((await column(page, table, 4)).join(" "), /17,830.*129,000/);
    }
  }
});

test("an account is found by the start of its name, in any case", async (t) => {
  for (const name of ["Emil", "EMMA", "em", "emeka", "Ewa", "eli"])
    await east.openAccount(name, { method: KES });
  const page = await pageOf(t, east, "Accounts");
  for (const typed of ["em", "Em"]) {
    await page.getByLabel("Find an account").fill(typed);
    await eventually(async () =>
      assert.deepEqual(await column(page, "#account-list", 1), ["EMMA", "Emil", "em", "emeka"]),
    );
    await page.getByLabel("Find an account").fill("");
    await shown(page, "#account-list", "Ewa");
  }
});

test("history is searched by the amounts and the nodes' names that its rows show", async (t) => {
  const near = await maker.openAccount("near", { method: USD });
  await amina.call("POST", "/payments", { key: "a", to: near.address, amount: "12.75", memo: "one" });
  await amina.call("POST", "/payments", { key: "b", to: bruno.address, amount: "7.25", memo: "two" });
  const page = await aminasPage(t);
  for (const [text, memo] of Object.entries({ 7.25: "two", "−12.75 USD": "one", maker: "one" })) {
    await fill(page, { text });
    await press(page, "Search");
    await eventually(async () => assert.deepEqual(await column(page, "#history", 4), [memo]));
  }
});

test("a statement's What column has room for a receiver's name", async (t) => {
  const page = await aminasPage(t);
  await press(page, "Statement");
  await shown(page, "dialog", "near at maker");
  await screenshot(page, "statement");
  const { height } = await page.locator("dialog .memo", { hasText: "near at maker" }).boundingBox();
  assert.ok(height < 30, `it is ${height} px high`);
});

test("a missed minimum is told with its currencies", async (t) => {
  const order = { key: "c", to: bruno.address, amount: "2", minimum: "999", memo: "greedy" };
  await amina.call("POST", "/payments", order);
  const page = await aminasPage(t);
  await page.locator("#history tr", { hasText: "greedy" }).getByRole("button").click();
  await shown(page, "dialog", /delivers [\d.]+ KES for 2\.00 USD/);
});

test("what fell short of its sender's amount says so, in a review and in the history", async (t) => {
  await east.call("PUT", "/v1/accounts/bruno/screening", { screened: true });
  await amina.call("POST", "/payments", { key: "d", to: bruno.address, amount: "1", memo: "a part" });
  const [page, part] = [await pageOf(t, east, "Overview"), { short: true, intended: "50000.00" }];
  await rewrite(page, "**/v1/reviews?*", ({ reviews }) => ({
    reviews: reviews.map((it) => ({ ...it, ...part })),
  }));
  await rewrite(page, "**/bruno/history?*", ({ entries }) => ({
    entries: entries.map(({ received }) => ({ received: received && { ...received, ...part } })),
  }));
  await goTo(page, "Accounts");
  await shown(page, "#reviews tr", "fell short of 50,000.00 KES");
  await press(page, "Release");
  await shown(page, "dialog", "fell short of 50,000.00 KES");
  await screenshot(page, "short");
  await page.keyboard.press("Escape");
  await press(page, "View bruno");
  await page
    .locator("#history tr", { hasText: /partialtwo/ })
    .getByRole("button")
    .click();
  await shown(page, "dialog", "fell short of 50,000.00 KES");
});

test("an expired maker is listed after live ones", async (t) => {
  const page = await pageOf(t, maker, "Overview");
  await rewrite(page, "**/v1/prices*", ({ snapshots, ...rest }) => ({
    ...rest,
    snapshots: [{ ...snapshots[0], maker: east.id, left_ms: 0 }, ...snapshots],
  }));
  await goTo(page, "Prices");
  await shown(page, "#rates", "expired");
  assert.deepEqual(await column(page, "#rates", 1), ["this node", "east"]);
  assert.match(await page.locator("#ladders h2").first().innerText(), /this node/);
});

test("badges and links have a contrast of 4.5 or more, light and dark", async (t) => {
  for (const colorScheme of ["light", "dark"]) {
    const page = await pageOf(t, west, "Accounts", { colorScheme });
    await shown(page, ".badge");
    await screenshot(page, `badges-${colorScheme}`);
    const contrasts = await page.evaluate(() => {
      const paint = document.createElement("canvas").getContext("2d");
      const luminance = (...layers) => {
        for (paint.fillStyle of layers) paint.fillRect(0, 0, 1, 1);
        const linear = [...paint.getImageData(0, 0, 1, 1).data].map(
          (it) => ((it / 255 + 0.055) / 1.055) ** 2.4,
        );
        return 0.05 + 0.2126 * linear[0] + 0.7152 * linear[1] + 0.0722 * linear[2];
      };
      const card = document.querySelector("#accounts-page section.card");
      const badges = ["good", "warn", "bad", "plain"].map((tone) => ["span", `badge ${tone}`]);
      return [...badges, ["a", ""]].map(([tag, className]) => {
        const sample = card.appendChild(Object.assign(document.createElement(tag), { className }));
        const { color, backgroundColor } = getComputedStyle(sample);
        const ratio = luminance(color) / luminance(getComputedStyle(card).backgroundColor, backgroundColor);
        return Math.max(ratio, 1 / ratio);
      });
    });
    assert.ok(Math.min(...contrasts) >= 4.5, `${colorScheme}: ${contrasts}`);
  }
});

test("the banner says where a mirror is", async (t) => {
  const page = await pageOf(t, maker, "Overview");
  hang(t, maker.children[0]);
  await shown(page, "#problems", /mirror \S+ is (behind|down): it is at 127\.0\.0\.1:\d+/);
});
