"""A remittance to the node's own bureau is cancelled while the store is down, and the site is lost. The cancel is repeated,
and the node restarts before the finish. The customer must then have its money, once.

With --returned the bureau has returned it instead, and with --taken had first taken it, which the backup has.
With --contested a clerk also asks to take it, so the operator decides. With --off the money had come back, so the operator
returns it. With --untouched nobody asks for it back, and it can be taken.
"""

import sys
import time

from frame import run
from operators import Network, carries, need, within
from releases import open_bureau
from restores import restore_site


def case(net: Network, _control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    bureau, store, away = open_bureau(a), net.folder / "store", net.folder / "away"
    a.open_account("amina", "USD")
    a.must("deposit", "20", "USD", "-a", "amina")
    a.must("backup", "set", store)
    sent = a.must(
        "pay", bureau, "20", "USD", "--atomic", "--payee-name", "Bruno", "--key", "k", "-a", "amina", "--json"
    )
    id = sent.json()["id"]
    take = ("remittance", "take", id, "-a", "bureau", "--key", "till")
    back: tuple[str, ...] = ("payment", "k", "--cancel", "-a", "amina")
    if "--returned" in sys.argv or "--taken" in sys.argv:
        back = ("remittance", "return", id, "-a", "bureau", "--reason", "unknown payee")
    if "--taken" in sys.argv:
        a.must(*take)
        back += ("--taken",)
    if "--untouched" in sys.argv:
        back = ("payment", "k", "-a", "amina")
    time.sleep(7)
    store.rename(away)
    if "--off" in sys.argv:
        a.must("backup", "off")
    a.must(*back)
    if "--off" in sys.argv:
        need("the money to come back", lambda: a.balance("amina") == 20)
    a.stop()
    away.rename(store)
    restore_site(a)
    a.must("token", "reset")
    need("the link", lambda: carries(a, b), 60)
    a.run(*back)
    if "--contested" in sys.argv:
        a.run(*take)
    a.restart()
    need("the link", lambda: carries(a, b), 60)
    time.sleep(3)
    early = a.balance("amina")
    a.must("restore", "--finish")
    if "--untouched" in sys.argv:
        return within(90, lambda: a.run(*take).code == 0), "expected it to be taken"
    time.sleep(3)
    listed = [it["id"] for it in a.get("/v1/reviews")["reviews"] if it["state"] == "held"]
    is_asked = listed == ([id] if "--off" in sys.argv or "--contested" in sys.argv else [])
    took = a.run(*take).code
    if "--contested" in sys.argv:
        return is_asked and took == 3 and a.balance(
            "amina"
        ) == 0, f"expected a review; it lists {listed}, take exits {took}"
    if "--off" in sys.argv:
        need("the operator's return", lambda: a.run("review", "return", id, "--account", "bureau").code == 0, 90)
    within(90, lambda: a.run("payment", "k", "-a", "amina", "--json").json()["outcome"] == "back")
    balances = early, a.balance("amina"), a.balance("bureau")
    return is_asked and took == 3 and balances == (0, 20, 0), (
        f"expected it back after the finish; the reviews were {listed}, take exits {took}, and amina before, "
        f"amina after and the bureau have {balances}"
    )


run(case)
