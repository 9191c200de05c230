"""Before `restore --finish`, a hub confirms a new `ledger withdraw` of money that the lost window had already paid out.

A member with 1,000 has a `ledger withdraw` of 900 in the lost window. A second one, under a new key, is given at the
restored hub before the first has been repeated. With --control the hub only restarts.
"""

from frame import run
from operators import Network, need
from restores import back_up_once, has_hub, restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    a = net.node("a", hub, "1 USD")
    hub.must("ledger", "deposit", a.invite, "999", "USD", "--key", "capital")
    back_up_once(hub)
    withdraw = ("ledger", "withdraw", a.invite, "900", "USD", "--key")
    hub.must(*withdraw, "first")
    need("its line", lambda: a.get("/v1/books")[0]["at_hub"] == "100.00")
    hub.restart() if control else restore_site(hub)
    need("the hub", lambda: has_hub(a) and hub.run("ledger", "balances").code == 0, 90)
    new, repeat = hub.run(*withdraw, "second"), hub.run(*withdraw, "first", "--again")
    return new.code != 0 and repeat.code == 0, (
        f"expected the new withdrawal to be refused and the lost one booked; saw exit {new.code} for the new one "
        f"({(new.out + new.err).strip()!r}), and exit {repeat.code} for the lost one ({repeat.last_line})"
    )


run(case)
