"""The latest data that an operator brings back, as the error says to, is overwritten by the old books that were halted.

A node and its mirrors are started from a snapshot, and the hub halts the node: "Restore the latest data folder". The operator
does so. The mirrors have the old books under a later epoch, so the start writes those over the latest data folder.
With --mirrors it is both mirrors' latest copies that are brought back, and the node's folder overwrites the two.
With --hub the same happens to a hub. With --control all three copies are brought back.
"""

import shutil
import signal
import sys
import time
import tomllib
from collections.abc import Iterable
from pathlib import Path

from operators import need, network, within
from pairs import run


def main(control: bool) -> bool:
    with network() as net:
        hub = net.hub("york", "USD:2")
        a = net.node("a", hub, "500 USD")
        it = hub if "--hub" in sys.argv else a
        configs = sorted(it.folder.glob("mirror-*/tallow.toml"))
        copies = [it.folder / "data", *(Path(tomllib.loads(config.read_text())["data"]) for config in configs)]

        def stop() -> None:
            it.stop(signal.SIGTERM)
            it.stop_mirrors()

        def start() -> None:
            it.mirrors = [net.spawn("mirror", config, net.folder / "mirrors.log", {}) for config in configs]
            it.process = net.spawn(it.role, it.config, it.log, {})
            time.sleep(4)

        def put(name: str | None, numbers: Iterable[int]) -> None:
            for number in numbers:
                shutil.rmtree(copies[number])
                if name:
                    shutil.move(net.folder / f"{name}-{number}", copies[number])

        def save(name: str) -> None:
            time.sleep(2.5)
            stop()
            for number, copy in enumerate(copies):
                shutil.copytree(copy, net.folder / f"{name}-{number}")

        save("snapshot")
        start()
        for _ in range(5):
            hub.deposit(a, "10 USD")
            a.must("deposit", "1", "USD")
        save("latest")
        put("snapshot", [0, 1, 2])
        start()
        need("the halt", lambda: any(word in it.log.read_text() for word in ("books are old", "its latest data")))
        stop()

        back = [0, 1, 2] if control else [1, 2] if "--mirrors" in sys.argv else [0]
        put("latest", back)
        start()
        stop()
        # A second try, from what was brought back alone. With one copy, that takes accept_loss.
        put(None, {0, 1, 2} - set(back))
        if len(back) == 1:
            it.accept_loss()
        start()
        if it is hub:
            seen = hub.run("ledger", "statement", a.invite).out.count("main")
            print(f"expected the 6 deposits in the copies that were brought back: {seen}")
            return seen != 6
        seen = a.balance() if within(3, lambda: a.process.poll() is None and a.ready()) else None
        print(f"expected a balance of 555 from the copies that were brought back: {seen}")
        return seen != 555


run(main)
