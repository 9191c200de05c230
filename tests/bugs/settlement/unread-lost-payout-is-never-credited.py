"""A payout is paid while its payee is down. The hub loses it and accepts that, and the logged sum is made good.

The payer's customer has paid and the payee's has nothing. With --control the payee reads it before the loss.
"""

import shutil
import time
import tomllib
from pathlib import Path

from operators import Hub, Network, Node, need, within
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
    a, b = net.node("a", hub, "1000 USD"), net.node("b", hub, "1000 USD")
    save(hub, "old")
    hub.start()
    hub.deposit(a, "1 USD")
    if not CONTROL:
        b.stop()
    order = ["payout", b.key, "400", "USD", "--memo", "main", "--key", "rent"]
    a.must(*order)
    time.sleep(1)
    restore(hub, "old")
    start_accepting_loss(hub)
    if not CONTROL:
        b.start()
    need("the nodes to rejoin", lambda: has_hub(a, b))
    need("the payer's sum", lambda: "399.00 USD@york more" in a.log.read_text())
    hub.must("ledger", "withdraw", a.invite, "399", "USD")
    again = a.run(*order)
    is_right = within(5, lambda: a.balance() + b.balance() == 2001)
    seen = f"{a.balance()} and {b.balance()}, and the payout's repeat exits {again.code}"
    return is_right, "customers' balances of 2001 in all", seen


run(case)
