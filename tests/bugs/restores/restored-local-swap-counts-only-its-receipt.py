"""The backup has a swap to the node's own account in flight, and the site is lost as it completes. The shop gets what is charged.

With --unpaid the operator says that it was not paid, and with --unrepeated nobody repeats it. With --atomic that is its mode.
With --late the maker is silent until the bundle is overdue. With --undelivered the site is lost before the bundle is back.
"""

import signal
import sys
import time

from firm import must
from frame import run
from operators import Network, carries, link, need, within
from restores import back_up_once, restore_site
from unbacked import PAYMENTS, decide_all


def case(net: Network, _control: bool) -> tuple[bool, str]:
    way = net.corridor("1000 USD", "1000 EUR", '{"EUR": "1"}')
    a, maker = way.sender, way.maker
    net.hubs[0].deposit(a, "5000 EUR")
    link(a, maker, "1000 EUR@york")
    shop, balance = a.open_account("shop", "EUR"), a.balance(asset="USD")
    need("a quote", lambda: a.quote(shop, "100"))
    mode = "atomic" if "--atomic" in sys.argv else "auto"
    order = {"key": "k", "to": shop, "amount": "100", "minimum": "98", "timeout_s": 30, "mode": mode}
    maker.process.send_signal(signal.SIGSTOP)
    must(a, "POST", f"{PAYMENTS}?wait_s=0", order)
    back_up_once(a)
    is_undelivered, is_unrepeated = "--undelivered" in sys.argv, "--unrepeated" in sys.argv
    if not is_undelivered:
        maker.process.send_signal(signal.SIGCONT)
        need("the swap", lambda: must(a, "POST", PAYMENTS, order)["state"] == "complete", 30)
    if "--late" in sys.argv:
        maker.process.send_signal(signal.SIGSTOP)
    restore_site(a)
    a.must("token", "reset")
    if "--late" in sys.argv:
        need("an overdue bundle", lambda: a.balance(field="overdue") > 0, 90)
    maker.process.send_signal(signal.SIGCONT)
    need("the link", lambda: carries(a, maker), 60)
    time.sleep(3)
    if not is_unrepeated:
        must(a, "POST", f"{PAYMENTS}?wait_s=0", order)
    a.restart()
    need("a price", lambda: carries(a, maker) and a.quote(shop, "100"), 60)
    a.must("restore", "--finish")
    decide_all(a, "--send" if "--unpaid" in sys.argv else "--charge")
    within(40, lambda: a.get(f"{PAYMENTS}/k")["state"] in ("complete", "failed"))
    state, cost, got = a.get(f"{PAYMENTS}/k")["state"], balance - a.balance(asset="USD"), a.balance("shop")
    is_paid = not {"--unpaid", "--unrepeated"} & set(sys.argv)
    is_right = (
        (state, cost) == ("complete", 100) and 98 <= got <= 100 if is_paid else (state, cost, got) == ("failed", 0, 0)
    )
    held = a.balance(field="reserved")
    return (
        is_right and held == 0,
        f"expected it to be paid: {is_paid}; it is {state}, cost {cost}, brought {got}, and holds {held}",
    )


run(case)
