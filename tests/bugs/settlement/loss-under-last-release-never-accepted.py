"""A hub of the last release went back and took a deposit. After an upgrade, accept_loss never lets its node rejoin.

With --control it took no deposit on the old data.
"""

import os
import shutil
import tomllib
from pathlib import Path

from operators import Hub, Network, Node, within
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
    newest, net.binary = net.binary, Path(os.environ["TALLOW_OLD_BIN"]).resolve()
    hub = net.hub("york", "USD:2")
    a = net.node("a", hub, "10000 USD")
    save(hub, "old")
    hub.start()
    hub.deposit(a, "50 USD")
    restore(hub, "old")
    hub.start()
    if not CONTROL:
        hub.must("ledger", "deposit", a.invite, "7", "USD", "--customer", "main")
    net.binary = newest
    for owner in (hub, a):
        owner.stop()
        owner.stop_mirrors()
    start_accepting_loss(hub)
    a.start()
    is_up = within(15, lambda: has_hub(a) and a.balance() == (10050 if CONTROL else 10057))
    return is_up, "the node to use its hub again", f"hub up: {has_hub(a)}, balance {a.balance()}"


run(case)
