"""A plain restart makes a hub forget that it was proven to have gone back, and it confirms payouts on the old data.

The hub is put back to a snapshot, a proves it, and c's payout to d waits. The operator restarts the hub on the same old
data, while a is down. The payout is `paid` and credited. Once the latest data is back, the hub has no record of it, and
c and d are shut out. With --control the hub is not restarted.
"""

import signal
import sys
import time

from operators import SetupError, need, network, within
from restores import has_hub, is_paid, swap

CONTROL = "--control" in sys.argv


def main() -> int:
    with network() as net:
        hub = net.hub("york", "USD:2")
        a, c, d = [net.node(name, hub, "1000 USD") for name in "acd"]
        swap(hub, "snapshot", "snapshot")
        need("the hub", lambda: all(map(has_hub, (a, c, d))))
        hub.deposit(a, "5 USD")
        swap(hub, "latest", "snapshot")
        need("a to notice", lambda: "gone back" in a.log.read_text())
        time.sleep(1)
        print("paid before the restart:", is_paid(c, d, "rent", 4))
        if "--witness-up" not in sys.argv:
            a.stop(signal.SIGTERM)
        if not CONTROL:
            hub.restart()
        paid_on_old = is_paid(c, d, "rent", 12)
        time.sleep(1)
        swap(hub, "dropped", "latest")
        back = within(20, lambda: has_hub(c) and has_hub(d))
        time.sleep(2)
        hub.run("vouch")  # It shows no balance while it waits for a.
        at_hub = {key[0]: row["available"] for key, row in hub.must("ledger", "balances", "--json").json()}
        print(
            f"expected no payout on the old data; paid there: {paid_on_old}; on the latest data c and d have the hub: "
            f"{back}; d's customer has {d.balance()}, and d has {at_hub[d.key]} at the hub"
        )
        return 0 if back and not paid_on_old else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except SetupError as error:
        print(f"set-up failed: {error}")
        sys.exit(2)
