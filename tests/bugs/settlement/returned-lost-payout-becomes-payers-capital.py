"""A payout is held for review at its payee. The hub loses it, accepts that, and it is made good. The payee returns it.

It should go back to the paying customer, but becomes the paying node's own. With --control the hub loses nothing.
"""

import shutil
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
    b.open_account("eve", "USD")
    b.must("account", "screen", "eve")
    save(hub, "old")
    hub.start()
    a.must("payout", b.key, "400", "USD", "--memo", "eve", "--key", "rent")
    need("the review", lambda: b.must("review", "list", "--json").json())
    save(hub, "latest")
    restore(hub, "latest" if CONTROL else "old")
    start_accepting_loss(hub)
    need("the nodes to rejoin", lambda: has_hub(a, b))
    if not CONTROL:
        hub.must("ledger", "withdraw", a.invite, "400", "USD")
        hub.must("ledger", "deposit", b.invite, "400", "USD")
    b.must("review", "return", b.must("review", "list", "--json").json()[0]["id"], "--account", "eve")
    need("the money to be back", lambda: a.get("/v1/books")[0]["at_hub"] == "1000.00")
    is_right = within(5, lambda: a.balance() == 1000)
    last, equity = a.get("/v1/accounts/main/history")["entries"][0], a.get("/v1/books")[0]["equity"]
    return is_right, "the customer to have 1000 again", f"{a.balance()}, {last['payout']['state']}, equity {equity}"


run(case)
