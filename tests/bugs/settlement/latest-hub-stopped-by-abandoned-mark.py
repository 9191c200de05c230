"""A hub that has its latest data again is stopped for every member, by a mark from the snapshot that it ran on.

The hub is put back to a snapshot while a, the only node that lost anything, is down. c pays out meanwhile. a comes
back and notices, and the hub's operator brings the latest data back, as the guide says. c shows its mark, and the hub
refuses the orders of a and e too, who have lost nothing. With --control c makes no payout on the snapshot.
"""

import signal
import sys
import time

from operators import SetupError, need, network, within
from restores import has_hub, is_paid, payout, swap

CONTROL = "--control" in sys.argv


def main() -> int:
    with network() as net:
        hub = net.hub("york", "USD:2")
        a, c, e = [net.node(name, hub, "1000 USD") for name in "ace"]
        swap(hub, "snapshot", "snapshot")
        need("the hub", lambda: all(map(has_hub, (a, c, e))))
        for node in (c, e):  # Any member that is connected could prove the loss.
            node.stop(signal.SIGTERM)
        hub.deposit(a, "5 USD")
        time.sleep(1.5)
        a.stop(signal.SIGTERM)
        swap(hub, "latest", "snapshot")
        c.start()
        e.start()
        hub.must("vouch")  # Wrongly, since it waits for a.
        need("the hub", lambda: has_hub(c))
        if not CONTROL:
            for key in ("one", "two", "three", "four"):
                need(
                    "c's withdrawal",
                    lambda: (
                        c.api("POST", "/v1/accounts/main/withdrawals", {"key": key, "amount": "10"})[1].get("state")
                        == "paid"
                    ),
                )
        a.start()
        need("a to notice", lambda: "gone back" in a.log.read_text())
        swap(hub, "dropped", "latest")
        need("a and e to have the hub", lambda: has_hub(a) and has_hub(e), 40)
        within(10, lambda: has_hub(c) or "gone back" in c.log.read_text())
        time.sleep(1)
        paid, last = is_paid(a, e, "rent", 20), payout(a, e, "rent")
        status = hub.run("status")
        print(
            f"expected a's payout to e paid on the latest data; it is {last['state']} (waits_for "
            f"{last.get('waits_for')}); the hub's status exits {status.code}: {status.out.strip()!r}"
        )
        return 0 if paid else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except SetupError as error:
        print(f"set-up failed: {error}")
        sys.exit(2)
