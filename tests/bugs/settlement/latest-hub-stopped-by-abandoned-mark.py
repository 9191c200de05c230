"""A hub that has its latest data again is stopped for every member, by a mark from the snapshot that it ran on.

The hub is put back to a snapshot while a, the only node that lost anything, is down. c pays out meanwhile. a comes
back and notices, and the hub's operator brings the latest data back, as the guide says. c shows its mark, and the hub
refuses the orders of a and e too, who have lost nothing. With --control c makes no payout on the snapshot.
"""

import shutil
import signal
import sys
import time
import tomllib

from operators import SetupError, need, network, within

CONTROL = "--control" in sys.argv


def swap(net, hub, keep_as, take):
    """Stops the hub and its mirrors, puts their data aside, and starts them on another copy."""
    copies = [hub.folder / "data"]
    for config in sorted(hub.folder.glob("mirror-*/tallow.toml")):
        settings = tomllib.loads(config.read_text())
        copies.append(config.parent / settings.get("process", settings)["data"])
    hub.stop(signal.SIGTERM)
    hub.stop_mirrors()
    for number, folder in enumerate(copies):
        shutil.move(folder, net.folder / f"{keep_as}{number}")
        shutil.copytree(net.folder / f"{take}{number}", folder)
    hub.start()


def has_hub(node):
    return node.get("/v1/status")["hub_accounts"][0]["hub_up"]


def payout(node, to, key, amount="10"):
    order = {"key": key, "amount": amount, "to": to.key, "memo": "main"}
    return node.api("POST", "/v1/accounts/main/payouts", order)[1]


def is_paid(node, to, key, seconds):
    return within(seconds, lambda: payout(node, to, key).get("state") == "paid")


def main() -> int:
    with network() as net:
        hub = net.hub("york", "USD:2")
        a, c, e = [net.node(name, hub, "1000 USD") for name in "ace"]
        swap(net, hub, "snapshot", "snapshot")
        need("the hub", lambda: all(map(has_hub, (a, c, e))))
        hub.deposit(a, "5 USD")
        time.sleep(1.5)
        a.stop(signal.SIGTERM)
        swap(net, hub, "latest", "snapshot")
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
        swap(net, hub, "dropped", "latest")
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
