"""Puts a hub and its mirrors back to a snapshot, as its operator would."""

import re
import shutil
import signal
import time
import tomllib
import uuid
from decimal import Decimal
from pathlib import Path
from typing import Any

from operators import Hub, Node, Operator, need, within
from programs import FOURTH_RELEASE, SECOND_RELEASE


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


def swap(hub: Hub, keep_as: str, take: str) -> None:
    """Stops the hub and its mirrors, puts their data aside, and starts them on another copy."""
    hub.stop(signal.SIGTERM)
    hub.stop_mirrors()
    for number, folder in enumerate(copies(hub)):
        shutil.move(folder, hub.net.folder / f"{keep_as}-{number}")
        shutil.copytree(hub.net.folder / f"{take}-{number}", folder)
    hub.start()


def start_accepting_loss(hub: Hub) -> None:
    hub.accept_loss()
    hub.start()
    hub.must("restore", "--finish")


def start_vouching(node: Node) -> None:
    """Starts a node that will wait for a hub, and ends that wait as its message says."""
    node.launch()
    need("the wait", lambda: re.search("waiting for hub.*tallow vouch", node.log.read_text()))
    node.must("vouch")
    need("the start", node.ready)


def has_hub(*nodes: Node) -> bool:
    return all(node.get("/v1/status")["hub_accounts"][0]["hub_up"] for node in nodes)


def node_of_last_release(hub: Hub, name: str, money: str, control: bool) -> Node:
    """Its next start is its upgrade. The control runs this release from the start."""
    net, newest = hub.net, hub.net.binary
    if not control:
        net.binary = SECOND_RELEASE
    node = net.node(name, hub, money)
    net.binary = newest
    return node


def node_that_repeats_no_withdrawal(hub: Hub, name: str, money: str) -> Node:
    """It runs 7ee4699c until its next start. What it withdraws until then is a surplus if the hub loses it."""
    net, newest = hub.net, hub.net.binary
    net.binary = FOURTH_RELEASE
    node = net.node(name, hub, money)
    net.binary = newest
    return node


def upgrade(node: Node) -> None:
    """Returns once the node has caught up with its hub."""
    node.stop(signal.SIGTERM)
    node.launch()
    node.net.upgrade_others()
    need(f"{node.name} to start", node.ready)
    need("the books", lambda: node.get("/v1/books")[0]["reconciled"])


def listed(node: Node) -> Decimal:
    return Decimal(node.get("/v1/status")["hub_accounts"][0]["to_make_good"])


def make_good(hub: Hub, *nodes: Node) -> None:
    """Deposits or withdraws, in no customer's name, the USD that each node's log gives last."""
    time.sleep(2)
    for node in nodes:
        sums = re.findall(r"(\S+) USD@york (less|more) there|nothing is left to make good", node.log.read_text())
        amount, way = sums[-1] if sums else ("", "")
        if amount:
            key = f"make-good:{uuid.uuid4()}"
            hub.must("ledger", "deposit" if way == "less" else "withdraw", node.invite, amount, "USD", "--key", key)


def payout(node: Node, to: Node, key: str, amount: str = "10") -> Any:
    order = {"key": key, "amount": amount, "to": to.key, "memo": "main"}
    return node.api("POST", "/v1/accounts/main/payouts", order)[1]


def reviews_of(node: Node, key: str) -> list[Any]:
    """The open reviews of the payout or withdrawal with this key."""
    return [it for it in node.get("/v1/reviews")["reviews"] if f'"{key}"' in it["memo"]]


def decide(node: Node, key: str, verb: str) -> None:
    """Returns or releases each of those."""
    for it in reviews_of(node, key):
        node.must("review", verb, it["id"], "--account", it["account"])


def withdraw_cash(node: Node, amount: str) -> None:
    order = {"key": "cash", "amount": amount}
    need("the withdrawal", lambda: node.api("POST", "/v1/accounts/main/withdrawals", order)[1].get("state") == "paid")


def is_paid(node: Node, to: Node, key: str, seconds: float) -> bool:
    return within(seconds, lambda: payout(node, to, key).get("state") == "paid")


def pays_every_way(a: Node, b: Node, c: Node) -> tuple[bool, str]:
    """The verdict on whether `b`, just started in the middle of a line, takes in, relays and pays."""
    need("the links", lambda: all(peer["up"] for peer in b.peers().values()))
    time.sleep(3)
    paid = [a.pay(b.address, "10", 8), a.pay(c.address, "10", 8), b.pay(c.address, "10", 8)]
    return all(payment.complete for payment in paid), (
        f"expected all to complete on the holds; saw a to b {paid[0]}; a over b to c {paid[1]}; b to c {paid[2]}"
    )


def destroy(owner: Operator) -> None:
    """Every machine is lost. The keys go in an empty folder, and `init` is run again."""
    owner.stop()
    owner.stop_mirrors()
    for folder in copies(owner):
        shutil.rmtree(folder)
    lost = owner.folder.rename(owner.net.folder / uuid.uuid4().hex)
    owner.folder.mkdir()
    for key in lost.glob("*.key"):
        shutil.copy(key, owner.folder)
    owner.init()


def back_up_once(owner: Operator) -> None:
    """What happens from now on is in the lost window."""
    owner.must("backup", "set", owner.net.folder / "store")
    owner.must("backup", "off")


def restore_site(owner: Operator) -> None:
    destroy(owner)
    owner.must("backup", "set", owner.net.folder / "store")
    owner.must("restore")
    owner.start()
