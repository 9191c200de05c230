"""A node of the last release is upgraded to rejoin a hub that accepted a loss, and credits all its deposits again.

The hub's clock was an hour ahead when it started, and was then set right. With --control it was always right.
"""

import os
import shutil
import signal
import time
import tomllib
from pathlib import Path

from operators import Clock, Hub, Network, Node, need
from wire import CONTROL, run


def copies(hub: Hub) -> list[Path]:
    folders = [hub.folder / "data"]
    for config in sorted(hub.folder.glob("mirror-*/tallow.toml")):
        settings = tomllib.loads(config.read_text())
        folders.append(config.parent / settings.get("process", settings)["data"])
    return folders


def save(hub: Hub, name: str) -> None:
    """Stops the hub and its mirrors, and takes a snapshot of all three copies."""
    hub.stop()
    hub.stop_mirrors()
    for number, folder in enumerate(copies(hub)):
        shutil.copytree(folder, hub.net.folder / f"{name}-{number}")


def restore(hub: Hub, name: str) -> None:
    hub.stop()
    hub.stop_mirrors()
    for number, folder in enumerate(copies(hub)):
        shutil.rmtree(folder)
        shutil.copytree(hub.net.folder / f"{name}-{number}", folder)


def start_accepting_loss(hub: Hub) -> None:
    hub.edit_config("[process]\n", "[process]\naccept_loss = true\n")
    hub.start()
    hub.edit_config("accept_loss = true\n", "")


def has_hub(*nodes: Node) -> bool:
    return all(node.get("/v1/status")["hub_accounts"][0]["hub_up"] for node in nodes)


def case(net: Network) -> tuple[bool, str, str]:
    hub = Hub(net, "york", "init-hub", "york", "--asset=USD:2")
    clock = Clock(hub)
    clock.set_ahead(0 if CONTROL else 3600)
    hub.start()
    clock.set_ahead(0)
    newest, net.binary = net.binary, Path(os.environ["TALLOW_OLD_BIN"]).resolve()
    a = net.node("a", hub, "10000 USD")
    net.binary = newest
    save(hub, "old")
    hub.start()
    hub.deposit(a, "50 USD")
    restore(hub, "old")
    start_accepting_loss(hub)
    a.stop(signal.SIGTERM)
    a.start()
    need("the node to rejoin", lambda: has_hub(a))
    time.sleep(2)
    return a.balance() == 10050, "10050 for deposits of 10000 and 50", str(a.balance())


run(case)
