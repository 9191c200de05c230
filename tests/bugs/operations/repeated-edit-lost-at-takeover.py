"""A hold that is lowered in both configs stays high, if it was once lowered in the same way before.

The hold goes 2000, 10, 2000 by edits of both files and reloads of both. It is then set to 10 in both again, and put in
force by a rolling restart. It stays 2000, also after a reload of both. With --control the last edit says 11.
"""

import signal
import time

from operators import need, network
from pairs import Pair, run


def main(control):
    with network() as net:
        hub = net.hub("york", "USD:2")
        a, b = net.node("a", hub, "10000 USD"), net.node("b", hub, "100 USD")
        a.add_config(
            f'[node.peers.b]\nkey = "{b.key}"\naddress = "127.0.0.1:{b.port}"\n'
            'lanes."USD@york" = { hold = "2000", cap = "5", largest_packet = "1" }\n'
        )
        a.restart()
        pair = Pair(a)
        other = 1 - pair.primary()

        def hold():
            return pair.call("GET", "/v1/settings")[1]["peers"]["b"]["lanes"]["USD@york"]["hold"]

        for old, new in (("2000", "10"), ("10", "2000")):
            pair.edit_both(lambda text: text.replace(f'hold = "{old}"', f'hold = "{new}"'))
            need(f"a hold of {new}", lambda: hold() == f"{new}.00")
        last = "11" if control else "10"
        for config in pair.configs:
            config.write_text(config.read_text().replace('hold = "2000"', f'hold = "{last}"'))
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
