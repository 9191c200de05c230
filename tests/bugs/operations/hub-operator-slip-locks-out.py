"""A hub that was restarted once with a wrong `operator` refuses its real operator, after a restart and after a reload.

The wrong key is a well-formed one with no account. The operator puts the line right and restarts, and then reloads as
well. With --control the line is put right by a reload alone.
"""

import signal
import time
import tomllib

from operators import network
from pairs import run


def main(control):
    with network() as net:
        hub = net.hub("york", "USD:2")
        a = net.node("a", hub, "100 USD")
        real = tomllib.loads(hub.config.read_text())["hub"]["operator"]
        wrong = net.must("keygen", net.folder / "other.key").out.split()[-1]

        def restart():
            logged = len(hub.log.read_text())
            hub.ready = lambda: "INFO ready" in hub.log.read_text()[logged:]
            hub.restart()
            time.sleep(0.5)

        hub.edit_config(real, wrong)
        restart()
        hub.edit_config(wrong, real)
        if not control:
            restart()
        hub.process.send_signal(signal.SIGHUP)
        time.sleep(1)
        deposit = hub.run("ledger", "deposit", a.invite, "1", "USD")
        print(f"expected the config's operator to deposit; exit {deposit.code}: {deposit.last_line[:80]}")
        return deposit.code != 0


run(main)
