"""A deposit is screened out and goes back. The hub loses both lines, and after accept_loss the deposit is repeated.

The command says that the customer was credited, but the node keeps the money. With --control the hub loses nothing.
"""

import shutil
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
    a.open_account("eve", "USD")
    a.must("account", "screen", "eve")
    save(hub, "old")
    hub.start()
    order = ["ledger", "deposit", a.invite, "50", "USD", "--customer", "eve", "--key", "wire-1"]
    hub.must(*order)
    need("the review", lambda: a.must("review", "list", "--json").json())
    a.must("review", "return", a.must("review", "list", "--json").json()[0]["id"], "--account", "eve")
    need("the return", lambda: "was returned" in hub.run(*order).last_line)
    save(hub, "latest")
    restore(hub, "latest" if CONTROL else "old")
    start_accepting_loss(hub)
    need("the node to rejoin", lambda: has_hub(a))
    hub.run(*order)
    time.sleep(3)
    # Eve is screened, so a deposit that is booked anew is held first.
    for review in a.must("review", "list", "--json").json():
        a.must("review", "release", review["id"], "--account", "eve")
    answer, at_hub, eve = hub.run(*order), a.get("/v1/books")[0]["at_hub"], a.balance("eve")
    is_right = (at_hub, eve, answer.code) == ("100.00", 0, 3) or (at_hub, eve) == ("150.00", 50)
    seen = f"eve has {eve}, the node has {at_hub} at the hub, and exit {answer.code}: {answer.last_line[-60:]}"
    return is_right, "the 50 to be eve's or to go back", seen


run(case)
