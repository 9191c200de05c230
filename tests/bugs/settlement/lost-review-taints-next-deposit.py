"""A held deposit is lost with the hub's data. The next deposit gets its line's number, and with that its fate.

It is credited, but the hub's operator is told that it is held, and then that it was returned. With --control
nothing is lost.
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
    hub.must("ledger", "deposit", a.invite, "50", "USD", "--customer", "eve")
    need("the review", lambda: a.must("review", "list", "--json").json())
    save(hub, "latest")
    restore(hub, "latest" if CONTROL else "old")
    start_accepting_loss(hub)
    need("the node to rejoin", lambda: has_hub(a))

    def deposit() -> str:
        return hub.run("ledger", "deposit", a.invite, "50", "USD", "--customer", "main", "--key", "cash").last_line

    answers = [deposit()]
    need("the credit", lambda: a.balance() == 150)
    a.must("review", "return", a.must("review", "list", "--json").json()[0]["id"], "--account", "eve")
    time.sleep(2)
    answers.append(deposit())
    is_right = not any(word in answer for answer in answers for word in ("holds", "return", "sent"))
    return is_right, "to be told twice that main was credited", f"{answers}, and main has {a.balance()}"


run(case)
