"""An atomic payment without a payee loses its cover once it is complete, but says `covered` and comes back short."""

from firm import run
from operators import Network
from remitting import Remitting


def case(net: Network) -> tuple[bool, str, str]:
    firm = Remitting(net)
    sent = firm.send("gift", payee=None)
    firm.clerk(sent, "returned", reason="for whom?")
    back = firm.once_back("gift")
    covered, restored = [it.get("covered", False) for it in (sent, back)], back["return"]["restored"]
    return covered == [restored == "20.00"] * 2, "all back if it is covered", f"{covered}, and {restored} of 20.00"


run(case)
