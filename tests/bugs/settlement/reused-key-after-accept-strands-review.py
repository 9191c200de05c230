"""A held deposit is lost with the hub's data. After accept_loss its key is used for another amount, which takes its id.

The first review can then be neither released nor returned. With --control the second deposit has a key of its own.
"""

import shutil
import tomllib
from pathlib import Path

from operators import Hub, Network, Node, need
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
    hub = net.hub("york", "USD:2")
    a = net.node("a", hub, "100 USD")
    a.open_account("eve", "USD")
    a.must("account", "screen", "eve")
    save(hub, "old")
    hub.start()
    hub.must("ledger", "deposit", a.invite, "50", "USD", "--customer", "eve", "--key", "17")
    restore(hub, "old")
    start_accepting_loss(hub)
    need("the node to rejoin", lambda: has_hub(a))
    hub.must("ledger", "deposit", a.invite, "50", "USD")
    hub.must("ledger", "deposit", a.invite, "70", "USD", "--customer", "eve", "--key", "18" if CONTROL else "17")
    need("two reviews", lambda: len(a.must("review", "list", "--json").json()) == 2)
    for _ in range(2):
        for review in a.must("review", "list", "--json").json():
            a.run("review", "release", review["id"], "--account", "eve")
        a.restart()
    seen = f"{a.balance('eve')}, and {a.balance('eve', field='held')} still held"
    return a.balance("eve") == 120, "120 once both are released", seen


run(case)
