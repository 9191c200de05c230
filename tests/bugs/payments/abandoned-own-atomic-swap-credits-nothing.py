"""An atomic payment between two accounts of one node is written off while its maker is frozen. Its pieces come back.

In the control the operator first abandons it without settling.
"""

import signal
from decimal import Decimal

from firm import must
from frame import run
from operators import Network, need, within
from own_swap import freeze_with_a_piece

PAYMENT = "/v1/accounts/main/payments/k"


def case(net: Network, control: bool) -> tuple[bool, str]:
    way = net.corridor("1000 USD", "1000 EUR", '{"USD": "1", "EUR": "1.1"}')
    a, maker = way.sender, way.maker
    net.hubs[0].must("ledger", "deposit", a.invite, "5000", "EUR")
    a.add_peer(maker, "1000 EUR@york")
    maker.add_peer(a, "1000 EUR@york")
    to = a.open_account("shop", "EUR@york")
    need("a swap", lambda: a.pay(to, "1").complete, 60)
    before = a.balance("shop")
    order = {"key": "k", "to": to, "amount": "5000", "mode": "atomic", "packet": "0.05", "timeout_s": 9}
    must(a, "POST", "/v1/accounts/main/payments?wait_s=0", order)
    need("a part", lambda: Decimal(a.get(PAYMENT)["sent"]) > 0)
    freeze_with_a_piece(a, maker)
    need("an overdue piece", lambda: a.balance(field="overdue") > 0, 40)
    if control:
        must(a, "POST", f"{PAYMENT}/abandon?doubt=reserve")
    need("the write-off", lambda: a.api("POST", f"{PAYMENT}/abandon?doubt=write_off")[0] == 200, 40)
    maker.process.send_signal(signal.SIGCONT)
    is_back = within(90, lambda: a.get(PAYMENT)["outcome"] == "back")
    got = a.balance("shop") - before
    return is_back and got == 0, f"expected it back; saw {a.get(PAYMENT)['outcome']}, and the shop got {got}"


run(case)
