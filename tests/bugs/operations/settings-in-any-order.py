"""In a random sequence of edits, commands, reloads, takeovers and old files, a start changes a setting or a revoked token works.

A node and its standby begin with configs that have the settings too, as an earlier release's do. With --control no file is
edited or put back. SEEDS, such as 1-50, runs more sequences.
"""

import os
import random
import re
import shutil
import signal
import tomllib

from frame import run
from operators import Network, need, within
from pairs import Pair, call, give_admin_token, token_hash

STEPS = 30


class Broken(Exception):
    """A promise did not hold."""


class Trial:
    def __init__(self, net: Network, seed: int) -> None:
        self.net, self.random, self.step = net, random.Random(seed), 0
        self.node = node = net.node(f"n{seed}", net.hubs[0], "100 USD")
        self.shop = "the-shops-first-token"
        node.add_settings(f'[node.accounts.shop]\nmethod = "USD@york"\ntoken_sha256 = "{token_hash(self.shop)}"')
        node.keep_settings_in_config()
        self.pair = Pair(node)
        self.admin = tomllib.loads(node.config.read_text())["api"]["admin_token"]
        self.revoked: list[str] = []
        self.wanted = self.settings()
        self.backups = [[config.read_text()] for config in self.pair.configs]
        self.exports = [self.run("settings", "export").out]

    def serving(self) -> int:
        def found() -> list[int]:
            return [n for n in (0, 1) if within(0, lambda n=n: self.ask(n, "/ready")[0] == 204)]

        need("a primary", found, 60)
        return found()[0]

    def ask(self, index: int, path: str, token: str | None = None):
        return call(self.pair.configs[index], "GET", path, token or self.admin)

    def run(self, *arguments):
        return self.net.run(*arguments, "--config", self.pair.configs[self.serving()], "--token", self.admin)

    def expect(self, what: str, holds: object) -> None:
        if not holds:
            raise Broken(f"step {self.step}: {what}")

    def settings(self):
        status, settings = self.ask(self.serving(), "/v1/settings")
        self.expect(f"the admin token got {status}", status == 200)
        return settings

    def with_fee(self, text: str) -> str:
        return re.sub(r"fee_ppm = \d+", f"fee_ppm = {1000 + self.step}", text)

    def apply(self, text: str) -> int:
        (file := self.node.folder / "applied.toml").write_text(text)
        return self.run("settings", "apply", file).code

    def set_fee(self) -> None:
        self.expect("a command failed", self.run("fee", str(1000 + self.step)).code == 0)
        self.wanted["fee_ppm"] = 1000 + self.step

    def apply_an_edit(self) -> None:
        self.exports.append(self.run("settings", "export").out)
        self.expect("a fresh file was refused", self.apply(self.with_fee(self.exports[-1])) == 0)
        self.wanted["fee_ppm"] = 1000 + self.step

    def apply_an_old_export(self) -> None:
        self.apply(self.random.choice(self.exports))

    def replace_shops_token(self) -> None:
        self.revoked.append(self.shop)
        self.shop = self.run("account", "token", "shop", "--json").json()["token"]
        self.wanted["accounts"]["shop"]["token_sha256"] = token_hash(self.shop)

    def reset_admin_token(self) -> None:
        self.revoked.append(self.admin)
        config = self.pair.configs[self.serving()]
        self.admin = self.net.run("token", "reset", "--json", "--config", config).json()["token"]

    def back_up(self) -> None:
        for backups, config in zip(self.backups, self.pair.configs, strict=True):
            backups.append(config.read_text())

    def edit_a_config(self) -> None:
        index = self.random.randrange(2)
        config = self.pair.configs[index]
        if self.random.random() < 0.5:
            config.write_text(self.with_fee(config.read_text()))
        else:
            give_admin_token(config, f"an-edited-token-at-{self.step}")
            self.revoked.append(f"an-edited-token-at-{self.step}")
        self.expect("a reload took an edit for done", self.net.run("reload", "--config", config).code == 3)

    def put_back_a_config(self) -> None:
        index = self.random.randrange(2)
        self.pair.configs[index].write_text(self.random.choice(self.backups[index]))
        self.pair.processes[index].send_signal(signal.SIGHUP)

    def take_over(self) -> None:
        """The old primary may come back with an empty folder."""
        old = self.serving()
        need("a standby", lambda: self.ask(old, "/v1/journal")[1]["standby"]["can_take_over"], 60)
        self.pair.stop(old)
        if self.random.random() < 0.5:
            shutil.rmtree(self.pair.configs[old].parent / "data")
        self.serving()
        self.pair.start(old)
        need("the standby's API", lambda: self.ask(old, "/health")[0] == 204)

    def check(self) -> None:
        self.expect("the settings changed unasked", self.settings() == self.wanted)
        at = self.serving()
        self.expect("the shop is locked out", self.ask(at, "/v1/accounts/shop", self.shop)[0] == 200)
        for token in self.revoked:
            self.expect(f"{token} works", self.ask(at, "/v1/accounts/shop", token)[0] == 401)
            # A standby reads the log every few seconds.
            is_off = within(10, lambda token=token: self.ask(1 - at, "/v1/journal", token)[0] != 200)
            self.expect(f"{token} works at the standby", is_off)

    def play(self, control: bool) -> None:
        steps = [self.set_fee, self.apply_an_edit, self.replace_shops_token, self.reset_admin_token, self.back_up]
        steps += [self.take_over] * 2
        if not control:
            steps += [self.edit_a_config, self.put_back_a_config] * 2 + [self.apply_an_old_export]
        for self.step in range(STEPS):
            self.random.choice(steps)()
            self.check()
        for index in (0, 1):
            self.pair.stop(index)
        self.node.stop_mirrors()


def case(net: Network, control: bool) -> tuple[bool, str]:
    net.hub("york", "USD:2")
    first, last = map(int, os.environ.get("SEEDS", "1-3").split("-"))
    for seed in range(first, last + 1):
        try:
            Trial(net, seed).play(control)
        except Broken as broken:
            return False, f"expected only commands to change settings and tokens; seed {seed}, {broken}"
    return True, f"only commands changed settings and tokens, in {last + 1 - first} sequences of {STEPS} steps"


run(case)
