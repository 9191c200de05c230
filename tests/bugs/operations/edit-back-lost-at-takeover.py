"""A hold that is raised and later lowered again in both configs stays high, if the standby was never reloaded.

The raise is put in force by a reload of the primary, and the lowering by its restart. The standby's config is then
as it was at its start. With --control both are reloaded for each edit.
"""

import signal
import time

from operators import need, network
from pairs import Pair, run


def main(control: bool) -> bool:
    with network() as net:
        hub = net.hub("york", "USD:2")
        a, b = net.node("a", hub, "10000 USD"), net.node("b", hub, "100 USD")
        a.add_config(
            f'[node.peers.b]\nkey = "{b.key}"\nlanes."USD@york" = {{ hold = "10", cap = "5", largest_packet = "1" }}\n'
        )
        a.restart()
        pair = Pair(a)
        first = pair.primary()

        def hold() -> str:
            return pair.call("GET", "/v1/settings")[1]["peers"]["b"]["lanes"]["USD@york"]["hold"]

        def edit(old: str, new: str, reloaded: list[int]) -> None:
            for config in pair.configs:
                config.write_text(config.read_text().replace(f'hold = "{old}"', f'hold = "{new}"'))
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
