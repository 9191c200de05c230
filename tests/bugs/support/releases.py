"""Starts processes on the released program, and upgrades them as docs/guides/upgrading.md says."""

import signal
from collections.abc import Iterator
from contextlib import contextmanager

from operators import Network, Node, Operator, need
from programs import FOURTH_RELEASE, PREVIOUS_RELEASE

RELEASED = FOURTH_RELEASE
PAYMENTS = "/v1/accounts/main/payments"


@contextmanager
def on_released(net: Network, control: bool = False) -> Iterator[None]:
    newest = net.binary
    net.binary = newest if control else RELEASED
    yield
    net.binary = newest


@contextmanager
def on_previous(net: Network, control: bool = False) -> Iterator[None]:
    """For a process that goes on running beside those of this release."""
    newest = net.binary
    net.binary = newest if control else PREVIOUS_RELEASE
    yield
    net.binary = newest


def upgrade(owner: Operator) -> None:
    """It does not wait for the start. Those that it would refuse to talk to are upgraded too."""
    for number, config in enumerate(sorted(owner.folder.glob("mirror-*/tallow.toml"))):
        owner.mirrors[number].terminate()
        owner.mirrors[number].wait()
        owner.mirrors[number] = owner.net.spawn("mirror", config, owner.log.with_suffix(".mirrors"), {})
        need("the mirror to catch up", lambda: "2 of 2 caught up" in owner.run("status").out)
    owner.stop(signal.SIGTERM)
    owner.launch()
    owner.net.upgrade_others()


def open_bureau(node: Node) -> str:
    to = node.open_account("bureau", "USD")
    node.must("account", "pays-out", "bureau")
    return to


def remittance(key: str, to: str) -> dict[str, object]:
    return {"key": key, "to": to, "amount": "20", "mode": "atomic", "payee": {"name": "Bruno Otieno"}}
