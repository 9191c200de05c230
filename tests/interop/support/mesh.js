// Real hubs and nodes, set up as an operator would: with the `tallow` command and the API.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomUUID } from "node:crypto";
import { appendFileSync, existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { eventually, freePorts, HOST, kill, start } from "./processes.js";

const DEBUG_BUILD = fileURLToPath(new URL("../../../target/debug/tallow", import.meta.url));

export const USD = "USD@york";
export const KES = "KES@nairobi";
export const KES_PER_USD = 125n;

/** Whole units, as the API writes them, in the billionths that ILP packets count. */
export function units(text) {
  const [whole, fraction = ""] = text.split(".");
  return BigInt(whole + fraction.padEnd(9, "0"));
}

const run = (binary, ...args) => JSON.parse(execFileSync(binary, [...args, "--json"]));

class Process {
  children = [];

  constructor(binary, name, folder, port, made) {
    Object.assign(this, {
      binary,
      name,
      folder,
      port,
      key: made.key,
      invite: made.invite,
      commands: made.start,
    });
    this.config = join(folder, "tallow.toml");
    this.address = `${HOST}:${port}`;
  }

  /** Adds to a table of the config. It counts from the next start. */
  configure(table, line) {
    writeFileSync(this.config, readFileSync(this.config, "utf8").replace(`[${table}]\n`, `[${table}]\n${line}\n`));
  }

  start() {
    this.children = this.commands.map((line) =>
      start(this.binary, [...line.split(" ").slice(1), "--log=error"]),
    );
  }

  stop() {
    return Promise.all(this.children.map(kill));
  }
}

class Hub extends Process {
  ledger(...args) {
    return run(this.binary, "ledger", ...args, "--config", this.config);
  }

  /** What `payee` has captured from `payer`. */
  captured(payer, payee) {
    const [, hold] = this.ledger("holds", payer.key).find(([id]) => id.payee === payee.key);
    return units(hold.captured);
  }
}

class Node extends Process {
  get url() {
    return `http://${HOST}:${this.port + 1}`;
  }

  setting(name) {
    return readFileSync(this.config, "utf8").match(new RegExp(`^${name} = "(.*)"`, "m"))[1];
  }

  configureApi(line) {
    this.configure("api", line);
  }

  async start() {
    super.start();
    this.token = this.setting("admin_token");
    this.id = (await eventually(() => this.call("GET", "/v1/status"))).id;
  }

  async call(method, path, body, token = this.token) {
    const headers = { authorization: `Bearer ${token}` };
    const response = await fetch(this.url + path, {
      method,
      headers,
      ...(body && { body: JSON.stringify(body) }),
    });
    const text = await response.text();
    assert.ok(response.ok, `${method} ${path}: ${text}`);
    return text && JSON.parse(text);
  }

  async openAccount(name, terms, balance) {
    const path = `/v1/accounts/${name}`;
    const { address, token } = await this.call("PUT", path, terms);
    if (balance) await this.call("POST", `${path}/credits`, { key: randomUUID(), amount: balance });
    return {
      name,
      address,
      token,
      btp: `btp+ws://:${token}@${HOST}:${this.port + 1}${path}/btp`,
      ilp: `${this.url}${path}/ilp`,
      call: (method, rest, body) => this.call(method, path + rest, body, token),
      balance: async () => {
        const held = (await this.call("GET", path)).balances.find(({ method }) => method === terms.method);
        return held ? units(held.balance) - units(held.overdrawn) : 0n;
      },
    };
  }
}

export class Mesh {
  folder = mkdtempSync(join(tmpdir(), "tallow-interop-"));
  processes = [];
  /** More of the settings that each new node begins with. */
  tables = "";

  constructor({ binary = process.env.TALLOW ?? DEBUG_BUILD, mirrors = false, paced = true } = {}) {
    Object.assign(this, { binary, paced });
    // Local mirrors keep their copies there.
    process.env.XDG_STATE_HOME = join(this.folder, "state");
    this.flags = mirrors ? [] : ["--no-mirrors"];
  }

  async #add(Kind, command, name, flags) {
    const [folder, port] = [join(this.folder, name), await freePorts(4)];
    const made = run(
      this.binary,
      command,
      name,
      "--address",
      `${HOST}:${port}`,
      "--dir",
      folder,
      ...flags,
      ...this.flags,
    );
    const added = new Kind(this.binary, name, folder, port, made);
    if (!this.paced) added.configure("process", "longest_round_ms = 0");
    this.processes.push(added);
    return added;
  }

  async addHub(method) {
    const [asset, name] = method.split("@");
    const hub = Object.assign(await this.#add(Hub, "init-hub", name, ["--asset", `${asset}:2`]), {
      asset,
      method,
    });
    hub.start();
    return hub;
  }

  /** A node with capital at each of `hubs`. */
  async addNode(name, hubs, ...apiLines) {
    const node = await this.#add(Node, "init", name, ["--hub", hubs[0].invite]);
    apiLines.forEach((line) => node.configureApi(line));
    // Release 0873548 has them in its config.
    appendFileSync([join(node.folder, "first-settings.toml"), node.config].find(existsSync), `\n${this.tables}\n`);
    await node.start();
    for (const hub of hubs) {
      hub.ledger("deposit", node.key, "10000000", hub.asset);
      await node.call("PUT", `/v1/hubs/${hub.name}`, { key: hub.key, address: hub.address });
    }
    return node;
  }

  async link(one, other, method, limits) {
    for (const [node, { name, key, address }] of [
      [one, other],
      [other, one],
    ]) {
      await node.call("PUT", `/v1/peers/${name}`, { key, address, lanes: { [method]: limits } });
    }
  }

  async makePrices(node) {
    await node.call("PUT", "/v1/maker", {
      unit: "USD",
      methods: [USD, KES],
      depth: "100000",
      loss_budget: "10000",
      position_limits: { USD: "100000", KES: "12500000" },
    });
    const prices = { KES: String(1 / Number(KES_PER_USD)) };
    // A reading that finds the node down is only missed.
    const feed = () => node.call("POST", "/v1/feed", { prices, read_at: Date.now() }).catch(() => {});
    this.feeding = setInterval(feed, 250);
  }

  /** `west` - dollars - `maker` - shillings - `east`, ready to carry payments both ways. */
  async corridor(...apiLines) {
    const [york, nairobi] = [await this.addHub(USD), await this.addHub(KES)];
    const west = await this.addNode("west", [york], ...apiLines);
    const maker = await this.addNode("maker", [york, nairobi]);
    const east = await this.addNode("east", [nairobi]);
    await this.link(west, maker, USD, { hold: "10000", cap: "5000", largest_packet: "100" });
    await this.link(maker, east, KES, { hold: "1250000", cap: "625000", largest_packet: "12500" });
    await this.makePrices(maker);
    for (const node of [west, east]) await node.call("PUT", "/v1/trusted-makers", { makers: [maker.id] });

    const ends = [await west.openAccount("probe", { method: USD }, "100")];
    ends.push(await east.openAccount("probe", { method: KES }, "100"));
    for (const [from, to] of [ends, ends.toReversed()]) {
      await eventually(async () => {
        const payment = await from.call("POST", "/payments", {
          key: randomUUID(),
          to: to.address,
          amount: "1",
        });
        assert.equal(payment.state, "complete", payment.failure?.message);
      });
    }
    return { york, nairobi, west, maker, east };
  }

  async stop() {
    clearInterval(this.feeding);
    await Promise.all(this.processes.map((each) => each.stop()));
    rmSync(this.folder, { recursive: true, force: true });
  }
}

/** Spreads and fees take something, and less than 1%. */
export function assertConverted(delivered, atMidPrice) {
  assert.ok(delivered < atMidPrice && delivered > (atMidPrice * 99n) / 100n, `${delivered} of ${atMidPrice}`);
}
