"""A node whose only fault is an old data folder repairs itself.

The mirrors die a moment before the node, so its disk has one batch that was never confirmed. It is started with its volume
not mounted, repairs itself from the mirrors, and works. Then the volume is mounted again. With --control the node dies first.
"""

import shutil
import signal
import threading
import time
from contextlib import suppress

from firm import CONTROL, call, run
from operators import need, within


def case(net):
    a, b = net.line(2)
    need("a payment", lambda: a.pay(b.address, "10").complete)
    time.sleep(2)
    if not CONTROL:
        a.stop_mirrors()
        order = {"key": "unanswered", "to": b.address, "amount": "1"}
        threading.Thread(target=lambda: ask(a, order), daemon=True).start()
        time.sleep(1.5)
    a.stop()
    a.stop_mirrors()
    data, volume = a.folder / "data", net.folder / "volume"
    data.rename(volume)
    a.start()
    need("a payment", lambda: a.pay(b.address, "20").complete)
    a.stop(signal.SIGTERM)
    shutil.rmtree(data)
    volume.rename(data)
    a.process = net.spawn("node", a.config, a.log, {})
    held = within(10, lambda: a.balance() == 9970) and (CONTROL or any(data.glob("tail-*")))
    return (
        held,
        "a repair from the mirrors",
        "that" if held else f"exit {a.process.poll()}: {a.log.read_text().splitlines()[-1]}",
    )


def ask(node, order):
    with suppress(OSError):
        call(node, "POST", "/v1/accounts/main/payments", order)


run(case)
