"""The `tallow` command of 7ee4699c lists a restored hub's paid withdrawal as a new one, with no warning.

With --control the clerk has the new command.
"""

import re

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

    def confirms(number: str) -> bool:
        with on_released(net, control):
            answer = hub.run("ledger", "confirm", number, "--reference", "wire-1")
        return answer.code == 0 and "confirmed" in answer.out

    back_up_once(hub)
    withdraw_cash(a, "300")
    with on_released(net, control):
        need("the first listing", lambda: "300.00" in hub.must("ledger", "withdrawals").out)
    need("its payment", lambda: confirms("1"))
    restore_site(hub)
    need("the node to call", lambda: has_hub(a), 90)
    need("the repeat", lambda: hub.must("ledger", "withdrawals", "--json").json())
    hub.must("restore", "--finish")
    listing = clerk("withdrawals")
    # The first whole number in what the clerk's own command says.
    number = re.search(r"(?<!\S)(\d+):?(?!\S)", listing)
    if not number:
        return False, f"expected the withdrawal's number; saw {listing}"
    shown = [listing, clerk("withdrawals", number[1])]
    is_warned, is_ended = all("may have been paid" in it for it in shown), confirms(number[1])
    is_ended = is_ended and not hub.must("ledger", "withdrawals", "--json").json()
    return is_warned and is_ended, f"expected a warning in each view, and then an end; saw {shown}, ended: {is_ended}"


run(case)
