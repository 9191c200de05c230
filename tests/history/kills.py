"""Kills a node just before and just after each kind of step by which it stores, drops or erases. Needs `cc`.

After each kill the backup must verify, and old keys must be found and pay nothing. At the end the site is destroyed, and
the restored one must know every payment. It takes 5 GB of disk.
"""

import signal
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from http.client import HTTPException
from itertools import product
from pathlib import Path

from cents import CENT, megabytes, retain_nothing
from long_history import BATCH, PAYER, PAYMENTS, pay_all
from operators import Clock, Node, need, network
from restores import restore_site

MOMENTS = {1: "before", 2: "after"}
STORING = [f"linkat /v1/{folder}/" for folder in ["log", "history", "rows", "index"]]
DELETING = [f"unlink /v1/{folder}/" for folder in ["history", "index"]]
DROPPING = [f"rename /history/{file}" for file in ["shelf", "kept", "manifest"]] + ["unlink /data/history/"]
# An erasure changes no name at the node, so its kills go by the time since the command began.
ERASING_MS = [0, 3, 6, 9, 12, 16, 20, 30, 60, 1_000]
DAY_S = 86_400


class Site:
    def __init__(self, node: Node) -> None:
        self.node, self.to, self.clock, self.paid = node, node.open_account("shop", "USD"), Clock(node), 0
        shim = node.net.folder / "kill.so"
        subprocess.run(["cc", "-shared", "-fPIC", Path(__file__).with_name("kill.c"), "-o", shim, "-ldl"], check=True)
        node.environment |= {"LD_PRELOAD": f"{shim} {node.environment['LD_PRELOAD']}", "KILL_AT": ""}
        self.screened = node.open_account("held", "USD")
        node.must("account", "screen", "held")
        retain_nothing(node)

    def pay_batch(self) -> None:
        """And one payment that is held, whose row stays on the disk."""
        held = {"key": f"held-{self.paid}", "to": self.screened, "amount": "1"}
        need("a held payment", lambda: self.node.process.poll() or self.node.api("POST", PAYMENTS, held)[0] == 200)
        pay_all(self.node, self.to, range(self.paid, self.paid + BATCH))
        self.paid += BATCH

    def kill_at(self, step: str, work: Callable[[], None]) -> None:
        def has_died() -> bool:
            with suppress(OSError, HTTPException):
                work()
            return self.node.process.poll() is not None

        self.node.stop()
        self.node.environment["KILL_AT"] = step
        self.node.launch()
        self.node.environment["KILL_AT"] = ""
        need(f"the step {step}", lambda: time.sleep(0.2) or has_died(), 120)
        need("its end to be the kill", lambda: self.node.process.returncode == -signal.SIGKILL, 0)

    def check(self, every: int = 97) -> None:
        self.pay_batch()
        pay_all(self.node, self.to, range(0, self.paid, every))
        need("each key to have paid once", lambda: self.node.balance("shop") == self.paid * CENT)
        need("each review to be open", lambda: self.node.balance("held", field="held") == self.paid // BATCH)

    def recover(self, what: str) -> None:
        self.node.must("backup", "verify")
        self.node.start()
        self.check()
        print(f"killed {what}: all {self.paid} payments are whole, on {megabytes(self.node.folder / 'data')} MB")

    def payer(self, number: int) -> str:
        return str(self.node.get(f"{PAYMENTS}/key-{number}.")["order"]["payer"]["name"])

    def check_erased(self, count: int) -> None:
        need("the erasure", lambda: [self.payer(count - 1), self.payer(count)] == ["(erased)", PAYER["name"]])

    def kill_erasure(self, day: int, after_ms: int) -> int:
        """Gives how many payments it was to erase."""
        node, count = self.node, self.paid
        self.clock.set_ahead(day * DAY_S)
        self.pay_batch()
        erase = ["erase", "--before", f"{datetime.now(UTC) + timedelta(days=day):%F}", "--yes"]
        line = [node.net.binary, *erase, "--config", node.config]
        with subprocess.Popen(line, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as command:
            time.sleep(after_ms / 1e3)
            node.stop()
        self.recover(f"{after_ms} ms into an erasure")
        print(f"  the command exited with {command.returncode}, and the last payer reads {self.payer(count - 1)[:8]}")
        if command.returncode:
            node.must(*erase)
        self.check_erased(count)
        return count


with network() as net:
    site = Site(net.node("a", net.hub("york", "USD:2"), "100000 USD"))
    for step, moment in product(STORING + DELETING + DROPPING, MOMENTS):
        site.kill_at(f"{step} {moment}", site.pay_batch)
        site.recover(f"{MOMENTS[moment]} {step}")
    erased = max(site.kill_erasure(day, after_ms) for day, after_ms in enumerate(ERASING_MS, 1))
    site.node.restart()
    need("a point of this run", lambda: site.node.get("/v1/status")["journal"]["backup"]["stored_at"], 60)
    restore_site(site.node)
    need("the restored balance", lambda: site.node.balance("shop") == site.paid * CENT)
    site.check(every=1)
    site.check_erased(erased)
    print(f"restored: each of {site.paid} keys has paid once, and the erasures hold")
