"""SIGHUP kills a node that is still reading its config, though `data/lock` already names it.

The same window opens when a primary runs its program afresh after a handover, as here. With 50,000 accounts in the
config it is some tenths of a second. With --control the signal comes once the standby is ready.
"""

import signal
import time

from operators import need, network
from pairs import Pair, run, token_hash


def main(control):
    with network() as net:
        a = net.node("a", net.hub("york", "USD:2"), "100 USD")
        a.add_settings(
            "".join(
                f'[node.accounts.c{n}]\nmethod = "USD@york"\ntoken_sha256 = "{token_hash(str(n))}"\n'
                for n in range(50000)
            )
        )
        a.keep_settings_in_config()
        a.restart()
        pair = Pair(a)
        old = pair.primary()
        status = pair.call("POST", "/v1/handover", body={"instance": old + 1}, index=old)[0]
        need(f"the handover ({status})", lambda: "starting again as a standby" in pair.logs[old].read_text())
        if control:
            pair.await_standby()
        time.sleep(0.02)
        pair.processes[old].send_signal(signal.SIGHUP)
        time.sleep(3)
        print(f"expected the process to reload and go on; its exit code is {pair.processes[old].poll()}")
        return pair.processes[old].poll() is not None


run(main)
