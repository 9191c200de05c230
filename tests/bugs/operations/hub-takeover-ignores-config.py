"""A hub's standby takes over with the assets and the mirrors that it read at its own start.

An asset is added to both configs, and the hub hands over: the new primary refuses the asset.
With --mirror a mirror is replaced in both configs and applied at the primary. After a
handover the new primary swaps the old mirror back in, and drops the one that both configs name.
With --control the standby is restarted after the edit.
"""

import re
import signal
import sys
import time
from collections.abc import Callable

from operators import need, network
from pairs import Pair, new_mirror, run


def main(control: bool) -> bool:
    with network() as net:
        hub = net.hub("york", "USD:2")
        a = net.node("a", hub, "100 USD")
        pair = Pair(hub)
        first = pair.primary()

        def edit_and_hand_over(change: Callable[[str], str], settle: Callable[[], None]) -> None:
            for config in pair.configs:
                config.write_text(change(config.read_text()))
            settle()
            if control:
                pair.stop(1 - first, signal.SIGTERM)
                pair.start(1 - first)
            time.sleep(4)
            pair.await_standby()
            hub.must("handover")
            time.sleep(3)

        if "--mirror" in sys.argv:
            line, _ = new_mirror(hub, 0)
            key = re.search(r'key = "(\w+)"', line)[1]

            def uses_new() -> bool:
                mirrors = pair.journal().get("mirrors", [])
                return len(mirrors) == 3 and any(it["key"] == key and it["caught_up"] for it in mirrors)

            def reload() -> None:
                net.must("mirrors", "apply", "--config", pair.configs[first])
                need("the new mirror", uses_new)

            edit_and_hand_over(lambda text: re.sub(r"\{ key = [^}]*\}", line, text, count=1), reload)
            print(f"expected the hub to use the mirror that both configs name; it does: {uses_new()}")
            return not uses_new()
        edit_and_hand_over(lambda text: text.replace("USD = 2", "USD = 2\nUGX = 0"), lambda: None)
        deposit = hub.run("ledger", "deposit", a.invite, "1500", "UGX", "--key", "wire")
        print(f"expected a deposit of the new asset to exit 0: {deposit.code}, {deposit.last_line}")
        return deposit.code != 0


run(main)
