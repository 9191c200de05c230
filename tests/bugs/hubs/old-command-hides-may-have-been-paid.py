"""The `tallow` command of 7ee4699c lists a restored hub's paid withdrawal as a new one, with no warning.

With --control the clerk has the new command.
"""

from frame import run
from operators import Network, need
from releases import on_released
from restores import back_up_once, has_hub, restore_site, withdraw_cash


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    a = net.node("a", hub, "1000 USD")

    def clerk(*arguments: str) -> str:
        with on_released(net, control):
            answer = hub.run("ledger", *arguments)
        return " ".join((answer.out + answer.err).split())

    back_up_once(hub)
    withdraw_cash(a, "300")
    need("the first listing", lambda: "300.00" in clerk("withdrawals"))
    need("its payment", lambda: "confirmed" in clerk("confirm", "1", "--reference", "wire-1"))
    restore_site(hub)
    need("the node to call", lambda: has_hub(a), 90)
    need("the repeat", lambda: hub.must("ledger", "withdrawals", "--json").json())
    hub.must("restore", "--finish")
    (row,) = hub.must("ledger", "withdrawals", "--json").json()
    shown = [clerk("withdrawals"), clerk("withdrawals", str(row["number"]))]
    is_warned = all("may have been paid" in it for it in shown)
    ended = clerk("confirm", str(row["number"]), "--reference", "wire-1")
    return is_warned and "confirmed" in ended, f"expected a warning in each view, and then an end; saw {shown}, {ended}"


run(case)
