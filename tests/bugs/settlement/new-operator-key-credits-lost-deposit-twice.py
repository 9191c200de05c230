"""A hub accepts a loss and gets a new operator key. A lost deposit that is repeated under its own key is credited twice.

With --control the operator's key stays.
"""

import shutil
import signal
import time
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
    save(hub, "old")
    hub.start()
    order = ["ledger", "deposit", a.invite, "50", "USD", "--customer", "main", "--key", "wire-1"]
    hub.must(*order)
    need("the credit", lambda: a.balance() == 150)
    restore(hub, "old")
    start_accepting_loss(hub)
    need("the node to rejoin", lambda: has_hub(a))
    if not CONTROL:
        key = net.must("keygen", hub.folder / "new.key").out.split()[-1]
        hub.edit_config(tomllib.loads(hub.config.read_text())["hub"]["operator"], key)
        (hub.folder / "new.key").replace(hub.folder / "operator.key")
        hub.process.send_signal(signal.SIGHUP)
        need("the new key", lambda: "the operator's key is in force" in hub.log.read_text())
    hub.must(*order)
    time.sleep(2)
    return a.balance() == 150, "150 after deposits of 100 and 50", str(a.balance())


run(case)
