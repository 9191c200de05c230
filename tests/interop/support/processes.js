// Child processes, ports and waiting. Everything listens on loopback.

import { spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";

export const HOST = "127.0.0.1";
const PATIENCE_MS = 30_000;

const running = new Set();
// The test runner ends on an error in a file's set-up without an "exit".
for (const end of ["exit", "uncaughtExceptionMonitor"]) {
  process.on(end, () => running.forEach((child) => child.kill("SIGKILL")));
}
for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => process.exit(1));

export function start(command, args, env = {}) {
  const child = spawn(command, args, {
    env: { ...process.env, ...env },
    stdio: ["ignore", "ignore", "inherit"],
  });
  running.add(child);
  child.on("exit", () => running.delete(child));
  return child;
}

export async function kill(child) {
  if (!running.has(child)) return;
  child.kill("SIGKILL");
  await once(child, "exit");
}

function isFree(port) {
  return new Promise((resolve) => {
    const server = createServer().on("error", () => resolve(false));
    server.listen(port, HOST, () => server.close(() => resolve(true)));
  });
}

// Below the ports that the kernel hands out by itself, and each used once.
let nextPort = randomInt(17_000, 31_000);

/** The first of `count` free ports in a row. */
export async function freePorts(count = 1) {
  const first = nextPort;
  nextPort += count;
  const free = await Promise.all(Array.from({ length: count }, (_, at) => isFree(first + at)));
  return free.every(Boolean) ? first : freePorts(count);
}

/** Runs `check` until it stops throwing, and gives its result. */
export async function eventually(check) {
  const deadline = Date.now() + PATIENCE_MS;
  for (;;) {
    try {
      return await check();
    } catch (error) {
      if (Date.now() > deadline) throw error;
      await sleep(100);
    }
  }
}
