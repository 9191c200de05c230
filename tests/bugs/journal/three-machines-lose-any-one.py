"""Three machines: a primary and a mirror, a standby and a mirror, and a mirror.

Each in turn is frozen, killed, and brought back with empty disks, between credits.
"""

import shutil
import time

from frame import run
from journal_rig import Site
from operators import Network, need


def case(net: Network, control: bool) -> tuple[bool, str]:
    site = Site(net, net.hub("york", "USD:2"), mirrors=3, standbys=1).start()
    instances, pauses = [site.primary, *site.standbys], []
    a, b, c = [instances[0], site.mirrors[0]], [instances[1], site.mirrors[1]], [site.mirrors[2]]

    def credit(key: str, at: list) -> bool:
        body = {"key": key, "amount": "1"}
        return any(it.api("POST", "/v1/accounts/main/credits", body, 1)[0] == 200 for it in at)

    for turn, machine in enumerate((a, b, c, b, a, a)):
        need("a credit", lambda: credit(f"before-{turn}", instances))
        [process.pause() for process in machine]
        began = time.monotonic()
        need("a credit without it", lambda: credit(f"after-{turn}", [it for it in instances if it not in machine]))
        pauses.append(round(time.monotonic() - began, 2))
        for process in machine:
            process.kill()
            shutil.rmtree(process.data)
            process.start()
        need("a refill", lambda: any(it.is_mirrored() and it.can_take_over() for it in instances), 40)
        time.sleep(3)
    balance = next(it for it in instances if it.is_ready()).balance()
    return balance == 12, f"expected 12 credits; saw {balance}, after pauses of {pauses} s"


run(case)
