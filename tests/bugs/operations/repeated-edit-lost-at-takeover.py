"""A hold that is lowered in both configs stays high, if it was once lowered in the same way before.

The hold goes 2000, 10, 2000 by edits that are applied and also made in both configs. It is then set to 10 again, and a
rolling restart follows. It goes back to 2000. With --control the last edit says 11.
"""

import signal
import time

from operators import need, network
from pairs import Pair, run, set_amount


def main(control):
    with network() as net:
        hub = net.hub("york", "USD:2")
        a, b = net.node("a", hub, "10000 USD"), net.node("b", hub, "100 USD")
        a.add_settings(
            f'[node.peers.b]\nkey = "{b.key}"\naddress = "127.0.0.1:{b.port}"\n'
            'lanes."USD@york" = { hold = "2000", cap = "5", largest_packet = "1" }\n'
        )
        a.keep_settings_in_config()
        a.restart()
        pair = Pair(a)
        other = 1 - pair.primary()

        def hold():
            return pair.call("GET", "/v1/settings")[1]["peers"]["b"]["lanes"]["USD@york"]["hold"]

        for old, new in (("2000", "10"), ("10", "2000")):
            pair.edit_both(set_amount("hold", old, new))
            a.edit_settings(set_amount("hold", old, new))
            need(f"a hold of {new}", lambda: hold() == f"{new}.00")
        last = "11" if control else "10"
        a.edit_settings(set_amount("hold", "2000", last))
        pair.stop(other, signal.SIGTERM)
        pair.start(other)
        time.sleep(1.5)
        pair.await_standby()
        a.must("handover")
        need("the takeover", lambda: pair.primary() == other)
        pair.await_standby()
        seen = [hold()]
        pair.edit_both(lambda text: text)
        seen.append(hold())
        print(f"expected a hold of {last}.00 after the rolling restart, and after a reload of both; saw {seen}")
        return seen != [f"{last}.00"] * 2


run(main)
