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

    def clerk(*arguments: str) -> list[str]:
        with on_released(net, control):
            return hub.must("ledger", *arguments).out.splitlines()[1:]

    back_up_once(hub)
    withdraw_cash(a, "300")
    clerk("confirm", "1", "--reference", "wire-1")
    restore_site(hub)
    need("the node to call", lambda: has_hub(a), 90)
    need("the repeat", lambda: clerk("withdrawals"))
    hub.must("restore", "--finish")
    (row,) = clerk("withdrawals")
    shown = " ".join(" ".join([row, *clerk("withdrawals", row.split()[0])]).split())
    return "may have been paid" in shown, f"expected a warning on the withdrawal that was paid; saw {shown}"


run(case)
