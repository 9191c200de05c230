"""A customer pays a quoted remittance to a bureau of the same node, which hands the cash over. All that is in the lost window.

The firm quote is lost too. With --expired it is an ordinary one, which takes five minutes to expire.
The operator charges what is listed as undecided. With --new the payment had never been made, and the operator says so.
In the control the payment names no quote.
"""

import sys
import time

from frame import run
from operators import Network, need
from releases import open_bureau
from restores import back_up_once, restore_site

IS_EXPIRED, IS_NEW = "--expired" in sys.argv, "--new" in sys.argv
IS_FIRM = not IS_EXPIRED


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, was_paid = net.node("a", net.hub("york", "USD:2"), "100 USD"), control or not IS_NEW
    net.hubs[0].must("ledger", "deposit", a.invite, "2000", "USD")
    need("a budget", lambda: a.run("budget", "set", "1000", "USD").code == 0)
    bureau = open_bureau(a)
    back_up_once(a)
    quote = a.must("quote", bureau, "100", "USD", "--json", *["--firm"] * (IS_FIRM and not control)).json()
    pay = ["pay", bureau, "100", "USD", "--atomic", "--payee-name", "Bruno", "--key", "k", "--timeout", "5", "--json"]
    pay += [] if control else ["--quote", quote["id"]]
    if was_paid:
        id = a.must(*pay).json()["id"]
        first = a.balance("bureau", field="held")
        a.must("remittance", "take", id, "-a", "bureau", "--key", "till")
        a.must("remittance", "paid-out", id, "-a", "bureau", "--reference", "cash")
    restore_site(a)
    a.must("token", "reset")
    time.sleep(0 if IS_FIRM or control else max(0, quote["expires_at"] / 1000 - time.time()) + 1)
    again = a.run(*pay)
    a.restart()
    a.must("restore", "--finish")
    listed = net.folder / "undecided"
    listed.write_text(a.must("restore", "--undecided").out)
    if not control:
        a.run("restore", "--charge" if was_paid else "--send", listed)
    later = a.run(*pay)
    waits = a.balance("bureau", field="held")
    seen, expected = (a.balance(), later.code, waits), (0, 0, first) if was_paid else (100, 3, 0)
    return seen == expected, f"expected {expected}; saw exit {again.code} ({again.last_line}), and then {seen}"


run(case)
