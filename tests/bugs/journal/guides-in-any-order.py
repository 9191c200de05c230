"""Backups, moves of mirrors and an upgrade from the previous release, in several orders, and after each a restore from every backup.

A restore has all that was confirmed, or says why it does not start. With --control all is on this version.
"""

import shutil
import time
from pathlib import Path

from journal_rig import Instance, Mirror, Site, endpoints, run
from operators import Hub, Network, need, within
from programs import PREVIOUS_RELEASE

# A mirror that is moved is left running with its old copy, stopped, or erased.
ORDERS = [
    ["upgrade", "leave", "erase", "stop"],
    ["leave", "upgrade", "leave", "erase"],
    ["erase", "erase", "upgrade", "erase"],
    ["leave", "leave", "upgrade"],
    ["stop", "leave", "upgrade", "leave"],
]
CURES = [
    "tallow vouch",
    "the config does not name",
    "no copy has the journal",
    "no connection",
    "two copies of the journal",
]


def move(net: Network, site: Site, name: str, fate: str) -> Mirror:
    """Returns the mirror that has left."""
    node, old = site.primary, site.mirrors.pop(0)
    site.mirrors.append(Mirror(net, site.node.folder / name, site.node.key).start())
    node.set("mirrors", endpoints(site.mirrors))
    node.use_mirrors(site.mirrors)
    keys = {mirror.key for mirror in site.mirrors}
    need("the move", lambda: {mirror["key"] for mirror in node.journal()["mirrors"]} == keys and node.is_mirrored())
    if fate != "leave":
        old.kill()
    if fate == "erase":
        shutil.rmtree(old.data)
        old.start()
    return old


def restore(node: Instance, config: str, balance: int) -> str | None:
    """What is wrong, if anything is."""
    node.kill()
    shutil.rmtree(node.data)
    node.log.write_text("")
    node.config.write_text(config)
    node.start()
    within(6, lambda: node.process.poll() is not None or node.is_ready())
    if node.is_ready():
        return None if node.balance() == balance else f"{node.balance()} of {balance}"
    log = node.log.read_text()
    return None if any(cure in log for cure in CURES) else f"no start and no cure: {log[-200:]}"


def follow(net: Network, hub: Hub, name: str, steps: list[str], new: Path) -> list[str]:
    site = Site(net, hub, name).start()
    node, former, faults, is_upgraded = site.primary, [], [], False
    backups = [node.config.read_text()]
    for number, step in enumerate(steps, 1):
        if step == "upgrade":
            net.binary, is_upgraded = new, True
            for process in (*site.mirrors, *(it for it in former if it.process.poll() is None), node):
                process.kill()
                process.start()
                time.sleep(0.5)
                need("the node", node.is_mirrored)
        else:
            former.append(move(net, site, f"moved-{number}", step))
        need("a credit", node.credit)
        backups.append(node.config.read_text())
        for age, backup in enumerate(backups if is_upgraded else []):
            if fault := restore(node, backup, number):
                faults.append(f"{steps[:number]}, backup {age}: {fault}")
        need("a start from the latest backup", node.is_mirrored)
    return faults


def case(net: Network, control: bool) -> tuple[bool, str]:
    new = net.binary
    old = net.binary = new if control else PREVIOUS_RELEASE
    hub, faults = net.hub("york", "USD:2"), []
    for number, steps in enumerate(ORDERS):
        net.binary = old
        faults += follow(net, hub, f"n{number}", steps, new)
    return bool(faults), f"expected every restore to be whole or refused; seen: {faults or 'that'}"


run(case)
