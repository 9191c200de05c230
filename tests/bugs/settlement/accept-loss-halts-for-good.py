"""`accept_loss` cannot bring back a node that was at work: it starts, halts at once, and does so at every later start.

A node that is paying loses power, and both its mirrors lose their disks. The guide's cure is `accept_loss`, which is to
cost about the last second. That second holds a batch number, so the node takes itself for a restored backup.
With --control the node is idle for 12 s before the power goes.
"""

import shutil
import sys
import threading
import time
import tomllib
from contextlib import suppress

from operators import SetupError, network, within


def main() -> int:
    with network() as net:
        a, b = net.line(2, "100000 USD")
        ended = threading.Event()

        def pay() -> None:
            with suppress(Exception):  # The node is killed under it.
                while not ended.wait(0.02):
                    a.pay(b.address, "100")

        threading.Thread(target=pay, daemon=True).start()
        time.sleep(3.5)
        if "--control" in sys.argv:
            ended.set()
            time.sleep(12)
        a.stop()
        a.stop_mirrors()
        ended.set()
        for config in a.folder.glob("mirror-*/tallow.toml"):
            settings = tomllib.loads(config.read_text())
            shutil.rmtree(config.parent / settings.get("process", settings)["data"])
        a.accept_loss()
        exits = []
        for _ in range(3):
            if not a.mirrors:
                a.mirrors = [
                    net.spawn("mirror", c, net.folder / "m.log", {}) for c in a.folder.glob("mirror-*/tallow.toml")
                ]
            a.process = net.spawn("node", a.config, a.log, {})
            if not within(8, lambda: a.process.poll() is not None):
                break
            exits.append(a.process.returncode)
        if exits:
            print(a.log.read_text().splitlines()[-1])
        works = a.process.poll() is None and a.pay(b.address, "1", 20).complete
        print(f"expected the node to run again, less its last second; it exited with {exits}, and can pay: {works}")
        return 0 if works else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except SetupError as error:
        print(f"set-up failed: {error}")
        sys.exit(2)
