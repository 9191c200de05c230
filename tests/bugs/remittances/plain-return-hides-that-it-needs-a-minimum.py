"""A bureau returns a plain payment across currencies, and its node has no confirmed price. The control gives --min."""

from frame import run
from operators import Network
from remitting import Remitting


def case(net: Network, control: bool) -> tuple[bool, str]:
    world = Remitting(net)
    sent = world.send("gift", mode="whole", payee=None, refundable=True)
    command = ("remittance", "return", sent["id"], "--account", "bureau", "--reason", "unknown payee")
    last = [world.receiver.run(*command, *(("--min", "19") if control else ())) for _ in range(2)][-1]
    said = last.out + last.err
    return last.code == 0 or "--min" in said or "minimum" in said, (
        f"expected the money back, or word that it needs a minimum; saw exit {last.code}: {last.last_line}"
    )


run(case)
