"""After a start on blank or old books that the hub has halted, the right config destroys the real journal on both mirrors.

A node's mirrors are moved to other machines, and it confirms credits. Its machine is lost. The operator first tries
`secret.key` and `tallow init` again, and the hub halts that start: "these books are old". The operator then puts the backed-up
config in the folder and starts it. The blank journal has the later epoch, so it is written over both sound mirrors.
Nobody sets accept_loss. With --snapshot the first try is a snapshot of the machine from before the move.
With --large the history is long. With --control the data folder of the halted start is deleted first.
"""

import re
import shutil
import signal
import sys
import threading
import time
from decimal import Decimal
from pathlib import Path

from operators import need, network, within
from pairs import new_mirror, run


def main(control: bool) -> bool:
    with network() as net:
        hub = net.hub("york", "USD:2")
        a = net.node("a", hub, "500 USD")
        machine = [a.folder, Path(net.environment["XDG_STATE_HOME"]) / "tallow"]
        local = list(machine[1].glob(f"{a.key}-*"))
        time.sleep(1.5)
        a.stop(signal.SIGTERM)
        a.stop_mirrors()
        for number, folder in enumerate([a.folder, *local]):
            shutil.copytree(folder, net.folder / f"snapshot-{number}")
        a.start()

        def has_moved() -> bool:
            mirrors = a.get("/v1/journal")["mirrors"]
            return all(it["caught_up"] and it["key"] in a.config.read_text() for it in mirrors)

        for number, old in enumerate(re.findall(r"\{ key = [^}]*\}", a.config.read_text())):
            a.edit_config(old, new_mirror(a, number)[0])
            a.must("mirrors", "apply")
            need("the move", has_moved)
        backup = a.config.read_text()
        for number in range(30):
            a.must("deposit", "10", "USD", "--key", f"cash-{number}")
        if "--large" in sys.argv:
            a.pay_batch([{"key": str(n), "to": a.address, "amount": "1"} for n in range(20000)])
        time.sleep(2)
        confirmed = a.balance()

        a.stop()
        a.stop_mirrors()
        for number, folder in enumerate([a.folder, *local]):
            shutil.rmtree(folder)
            if "--snapshot" in sys.argv:
                shutil.copytree(net.folder / f"snapshot-{number}", folder)
        if "--snapshot" not in sys.argv:
            a.folder.mkdir()
            shutil.copy(net.folder / "snapshot-0" / "secret.key", a.folder)
            a.init()
        configs = sorted(a.folder.glob("mirror-*/tallow.toml"))
        a.mirrors = [net.spawn("mirror", config, net.folder / "local.log", {}) for config in configs]

        def start() -> Decimal | None:
            a.process = net.spawn("node", a.config, a.log, {})
            within(5, lambda: a.process.poll() is not None)
            balance = a.balance() if a.process.poll() is None and a.ready() else None
            a.stop()
            return balance

        start()
        need("the hub to halt it", lambda: "these books are old" in a.log.read_text(), 1)
        a.config.write_text(backup)
        if control:
            shutil.rmtree(a.folder / "data")
        # The swap races with the hub's halt, and wins even on loopback unless the history is long.
        hub.process.send_signal(signal.SIGSTOP)
        threading.Timer(1, hub.process.send_signal, [signal.SIGCONT]).start()
        start()
        # Now exactly as docs/guides/recovery.md says: the two files in an empty folder.
        a.stop_mirrors()
        shutil.rmtree(a.folder / "data")
        balance = start()
        last = a.log.read_text().splitlines()[-1][:150]
        print(f"expected the two sound mirrors to give back a balance of {confirmed}: {balance}. The log ends: {last}")
        return balance != confirmed


run(main)
