"""A hold that is raised and later lowered again in both configs stays high, if the standby was never reloaded.

Each edit is made in both configs and applied. Only the primary is reloaded, and only for the raise. The standby's config is
then as it was at its start. With --control both are reloaded for each edit.
"""

import signal
import time

from operators import need, network
from pairs import Pair, run, set_amount


def main(control: bool) -> bool:
    with network() as net:
        hub = net.hub("york", "USD:2")
        a, b = net.node("a", hub, "10000 USD"), net.node("b", hub, "100 USD")
        a.add_settings(
            f'[node.peers.b]\nkey = "{b.key}"\nlanes."USD@york" = {{ hold = "10", cap = "5", largest_packet = "1" }}\n'
        )
        a.keep_settings_in_config()
        a.restart()
        pair = Pair(a)
        first = pair.primary()

        def hold() -> str:
            return pair.call("GET", "/v1/settings")[1]["peers"]["b"]["lanes"]["USD@york"]["hold"]

        def edit(old: str, new: str, reloaded: list[int]) -> None:
            for config in pair.configs:
                config.write_text(set_amount("hold", old, new)(config.read_text()))
            a.edit_settings(set_amount("hold", old, new))
            for index in (0, 1) if control else reloaded:
                pair.processes[index].send_signal(signal.SIGHUP)
            time.sleep(2)

        edit("10", "2000", [first])
        need("the raise", lambda: hold() == "2000.00")
        edit("2000", "10", [])
        pair.stop(first, signal.SIGTERM)
        need("the takeover", lambda: pair.primary() == 1 - first)
        print(f"expected a hold of 10.00 after the takeover; saw {hold()}")
        return hold() != "10.00"


run(main)
