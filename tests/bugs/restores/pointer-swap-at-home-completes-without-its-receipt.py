"""The backup has a packet in flight to a pointer of the same node, in another currency. The shop gets it, and the site is lost
while the Fulfill is on its way back through the maker. The operator repeats it, finishes, and charges what is listed.

In the control the payment ends before the site is lost. With --kept the backup has the receipt, so the Fulfill must stand.
"""

import signal
import sys
import time
from decimal import Decimal

from firm import must, open_account
from frame import run
from operators import Network, carries, link, need, within
from outside import allow_loopback_pointers, api_url
from restores import back_up_once, restore_site
from unbacked import PAYMENTS, decide_all


def case(net: Network, control: bool) -> tuple[bool, str]:
    way = net.corridor("1000 USD", "1000 EUR", '{"EUR": "1"}')
    a, maker = way.sender, way.maker
    allow_loopback_pointers(a)
    net.hubs[0].deposit(a, "5000 EUR")
    link(a, maker, "1000 EUR@york")
    shop, _ = open_account(a, "shop", method="EUR@york", interledger={"spsp": True})
    balance = a.balance(asset="USD")
    need("a quote", lambda: a.quote(shop, "100"))
    order = {"key": "k", "to": f"{api_url(a)}/pay/shop", "amount": "40", "minimum": "39", "mode": "auto"}

    def after_a_turn(holds) -> bool:
        """They take turns, only to hold the packet still."""
        time.sleep(0.02)
        if holds():
            return True
        a.process.send_signal(signal.SIGSTOP)
        maker.process.send_signal(signal.SIGCONT)
        time.sleep(0.015)
        maker.process.send_signal(signal.SIGSTOP)
        a.process.send_signal(signal.SIGCONT)
        return False

    def attempts() -> int:
        return int(a.get(f"{PAYMENTS}/{order['key']}")["attempts"])

    def is_out() -> bool:
        flies = any(Decimal(it["flying_out"]["value"]) == 40 for it in a.peers()["maker"]["lanes"])
        return flies and attempts() >= 2  # The first is a probe.

    def is_caught() -> bool:
        """A pause can have the packet refused. Then the payment ends, and another is tried."""
        nonlocal balance, had
        order["key"], balance, had = order["key"] + "k", a.balance(asset="USD"), a.balance("shop")
        maker.process.send_signal(signal.SIGSTOP)
        must(a, "POST", f"{PAYMENTS}?wait_s=0", order)
        if within(3, lambda: after_a_turn(is_out)):
            back_up_once(a)
            if within(3, lambda: after_a_turn(lambda: a.balance("shop") > had)) and attempts() == 2:
                return True
        maker.process.send_signal(signal.SIGCONT)
        need("the payment", lambda: must(a, "POST", PAYMENTS, order)["state"] == "complete", 30)
        time.sleep(2)
        return False

    had = Decimal()
    need("a packet to be caught", is_caught, 100)
    path = f"{PAYMENTS}/{order['key']}"
    if "--kept" in sys.argv:
        back_up_once(a)
    if control:
        maker.process.send_signal(signal.SIGCONT)
        need("the payment", lambda: must(a, "POST", PAYMENTS, order)["state"] == "complete", 30)
        time.sleep(3)
    a.process.send_signal(signal.SIGSTOP)
    maker.process.send_signal(signal.SIGCONT)
    time.sleep(0.2)
    a.stop()
    restore_site(a)
    allow_loopback_pointers(a)
    a.must("token", "reset")
    need("the link", lambda: carries(a, maker), 60)
    time.sleep(3)
    must(a, "POST", f"{PAYMENTS}?wait_s=0", order)
    a.must("restore", "--finish")
    decided = decide_all(a, "--charge").last_line
    within(30, lambda: a.get(path)["state"] not in ("pending", "abandoned"))
    it, cost, got = a.get(path), balance - a.balance(asset="USD"), a.balance("shop") - had
    return (it["state"], cost) == ("complete", 40) and 39 <= got <= 40, (
        f"expected 40 to be charged and the shop to have 39 to 40; saw {it['state']}, delivered {it['delivered']}, "
        f"{cost} charged, and the shop with {got} and {a.balance('shop', field='held')} held ({decided})"
    )


run(case)
