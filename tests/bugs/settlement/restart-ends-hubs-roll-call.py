"""A hub that was put back to a snapshot waits for its nodes, but forgets that if it is restarted meanwhile.

The data is two hours old, so it should wait 34 s. The node that knows better calls after 8 s. With --control the
hub is not restarted.
"""

import signal
import subprocess
import threading

from operators import Clock, Network, need
from restores import restore, save
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    hub = net.hub("york", "USD:2")
    a = net.node("a", hub, "100 USD")
    save(hub, "old")
    hub.start()
    hub.must("ledger", "withdraw", a.invite, "100", "USD", "--key", "first")
    need("the node to see it", lambda: a.get("/v1/books")[0]["at_hub"] == "0.00")
    restore(hub, "old")
    Clock(hub).set_ahead(7200)
    a.process.send_signal(signal.SIGSTOP)  # As in its pause between two calls.
    hub.start()
    if not CONTROL:
        hub.stop(signal.SIGTERM)
        hub.start()
    call = threading.Timer(8, a.process.send_signal, [signal.SIGCONT])
    call.start()
    order = [net.binary, "ledger", "withdraw", a.invite, "100", "USD", "--key", "second", "--config", hub.config]
    done = subprocess.run(order, env=net.environment, capture_output=True, text=True, timeout=50, check=False)
    call.join()
    need("the proof", lambda: "moves no more money" in hub.log.read_text())
    seen = f"exit {done.returncode}: {(done.stdout + done.stderr).strip()[:200]}"
    return done.returncode != 0, "no second withdrawal of the same 100", seen


run(case)
