"""A hub that has stopped all orders says that it is healthy, and so do the nodes that wait for it.

After a has proved that the hub went back, the hub's status names no problem and /ready is 204. At c the hub is up and
status names no problem. With --control the hub keeps its latest data, and so is rightly healthy.
"""

import http.client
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
        a, c, d = [net.node(name, hub, "1000 USD") for name in "acd"]
        port = net.ports()
        hub.add_config(f'[monitor]\nlisten = "127.0.0.1:{port}"\ntoken = "{"m" * 32}"')
        swap(net, hub, "snapshot", "snapshot")
        need("the hub", lambda: all(map(has_hub, (a, c, d))))
        hub.deposit(a, "5 USD")
        swap(net, hub, "latest", "latest" if CONTROL else "snapshot")
        need("a to connect", lambda: "gone back" in a.log.read_text() or (CONTROL and has_hub(a)))
        time.sleep(1)
        paid = is_paid(c, d, "rent", 35)
        probe = http.client.HTTPConnection("127.0.0.1", port, timeout=10)
        probe.request("GET", "/ready")
        ready, status = probe.getresponse().status, hub.run("status")
        print(f"payout paid: {paid}; the hub's /ready: {ready}; its status exits {status.code}: {status.out!r}")
        print(f"at c: hub_up {has_hub(c)}, status {c.run('status').out!r}")
        says_nothing = ready == 204 and len(status.out.strip().splitlines()) == 3
        return 1 if not paid and says_nothing else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except SetupError as error:
        print(f"set-up failed: {error}")
        sys.exit(2)
