"""A payout that its payee has sent back still says `paid`, if the payer's account has filled up meanwhile.

carol pays out 60 to an account that b does not have, while b is down, and is then credited 60 again. The return would
pass her ceiling, so it is held. With --control she has room for it.
"""

from decimal import Decimal

from firm import CONTROL, call, must, open_account, run
from operators import need, within


def case(net):
    hub = net.hub("york", "USD:2")
    a, b = net.node("a", hub, "1000 USD"), net.node("b", hub, "10 USD")
    _, token = open_account(a, "carol", "100", ceiling="1000" if CONTROL else "100")
    order = {"key": "rent", "amount": "60", "to": b.key, "memo": "landlord"}

    def state():
        return call(a, "POST", "/v1/accounts/carol/payouts", order, token)[1]["state"]

    b.stop()
    need("the payout", lambda: state() == "paid")
    must(a, "POST", "/v1/accounts/carol/credits", {"key": "wages", "amount": "60"})
    b.start()
    need("the return", lambda: Decimal(a.get("/v1/books")[0]["at_hub"]) == 1000)
    held = within(10, lambda: state() != "paid")
    return held, "a state other than paid", f"{state()}, with {a.balance('carol', field='held')} held at a"


run(case)
