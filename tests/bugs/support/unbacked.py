"""A node pays a wallet after `backup off`, and then loses every machine."""

import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from decimal import Decimal

from operators import Node, Output
from outside import allow_loopback_pointers
from restores import copies, restore_site

PAYMENTS = "/v1/accounts/main/payments"


@contextmanager
def lost_window(node: Node) -> Iterator[None]:
    """On the way out the node is restored by the guide, and its restore is not yet finished."""
    store, away = node.net.folder / "store", node.net.folder / "away"
    node.must("backup", "set", store)
    store.rename(away)
    node.must("backup", "off")
    yield
    node.stop()
    away.rename(store)
    restore_site(node)
    allow_loopback_pointers(node)


@contextmanager
def store_down_until_loss(node: Node) -> Iterator[None]:
    """The same with the backup left on, and a restore from the saved configs."""
    mount, away = node.net.folder / "mount", node.net.folder / "away"
    mount.mkdir()
    node.must("backup", "set", mount / "store")
    mount.rename(away)
    mount.write_text("")
    yield
    node.stop()
    node.stop_mirrors()
    for folder in copies(node):
        shutil.rmtree(folder)
    mount.unlink()
    away.rename(mount)
    node.must("restore")
    node.start()


def charges_or_asks(node: Node, line: str, cost: Decimal) -> bool:
    """Whether a line without figures is charged its cost, or is refused for lack of them and changes nothing."""
    file = node.net.folder / "bare"
    file.write_text(line)
    balance, listed = node.balance(), node.must("restore", "--undecided").out
    charge = node.run("restore", "--charge", file)
    charged = balance - node.balance()
    if charge.code == 0:
        return charged == cost
    is_unchanged = charged == 0 and node.must("restore", "--undecided").out == listed
    return charge.code == 3 and "sent=" in charge.err and is_unchanged


def finish_and_charge(node: Node, figures: str = "") -> int:
    """The guide's last steps, when all that is listed had been paid. Gives how many were charged."""
    node.must("restore", "--finish")
    file = node.net.folder / "paid"
    file.write_text("\n".join(f"{it['id']} {figures}" for it in node.must("restore", "--undecided", "--json").json()))
    return int(node.must("restore", "--charge", file, "--json").json()["decided"])


def decide_all(node: Node, option: str, figures: str = "") -> Output:
    """Gives all that is listed to `--charge` or `--send`."""
    file = node.net.folder / "listed"
    file.write_text("\n".join(f"{it['id']} {figures}" for it in node.must("restore", "--undecided", "--json").json()))
    return node.run("restore", option, file)
