"""A payout that its payee has, and that was rightly retired as `paid`, is called "never made" once the hub is restored.

The hub is lost with its answer. With --control the node does not retire it, and only waits for the restore.
Only the operator can know that it did not pay the payee itself, so it returns the payout's review.
"""

import time

from frame import run
from operators import Network, need
from restores import back_up_once, decide, listed, restore_site
from unheard_payout import pay_unheard


def case(net: Network, control: bool) -> tuple[bool, str]:
    lima, york = net.hub("lima", "USD:2"), net.hub("york", "USD:2")
    a, b = net.node("a", lima, "1 USD"), net.node("b", york, "1 USD")
    a.must("join", york.invite)
    york.must("ledger", "deposit", a.invite, "0", "USD")
    york.must("ledger", "deposit", a.invite, "1000", "USD", "--customer", "main")
    need("the deposit", lambda: a.balance(asset="USD@york") == 1000)
    back_up_once(york)
    key = pay_unheard(york, a, b)
    a.stop()
    york.stop()
    a.start()
    if not control:
        a.must("retire-hub", "york", "--paid", f"main/{key}")
    restore_site(york)
    if not control:
        a.must("join", york.invite)
    need("the books", lambda: a.get("/v1/books")[1]["reconciled"] and b.get("/v1/books")[0]["reconciled"], 90)
    time.sleep(2)
    memos = [it["memo"] for it in a.must("review", "list", "--json").json() if "never made" in it["memo"]]
    balances = a.balance(asset="USD@york"), b.balance()
    if not control:
        decide(a, key, "return")
    time.sleep(8)
    memos += [it["memo"] for it in a.must("review", "list", "--json").json()]
    is_once = (a.balance(asset="USD@york"), b.balance()) == balances and a.get("/v1/books")[1]["equity"] == "0.00"
    at_payer = [it["to_make_good"] for it in a.get("/v1/status")["hub_accounts"] if it["method"] == "USD@york"]
    return not memos and listed(b) == 0 and at_payer == ["0.00"] and is_once, (
        f"expected the lost payout to be repeated; saw the payee list {listed(b)} to make good, the payer list "
        f"{at_payer} with an equity of {a.get('/v1/books')[1]['equity']} for 0, and the reviews {memos}"
    )


run(case)
