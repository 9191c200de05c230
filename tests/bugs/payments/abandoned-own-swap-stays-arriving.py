"""A payment in pieces between two accounts of one node goes through a maker, which freezes. The operator writes it off.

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
    order = {"key": "k", "to": to, "amount": "5000", "mode": "auto", "packet": "0.05", "timeout_s": 600}
    must(a, "POST", "/v1/accounts/main/payments?wait_s=0", order)
    need("a part", lambda: Decimal(a.get(PAYMENT)["sent"]) > 0)
    freeze_with_a_piece(a, maker)
    need("an overdue piece", lambda: a.balance(field="overdue") > 0, 40)
    if control:
        must(a, "POST", f"{PAYMENT}/abandon?doubt=reserve")
        within(2, lambda: False)
    need("the write-off", lambda: a.api("POST", f"{PAYMENT}/abandon?doubt=write_off")[0] == 200, 40)
    maker.process.send_signal(signal.SIGCONT)
    ended = a.get(PAYMENT)
    receipt = f"/v1/accounts/shop/receipts/{ended['id']}"
    is_closed = within(45, lambda: a.get(receipt)["closed"])
    return is_closed, (
        f"expected the receipt of an ended payment to close; saw it {ended['state']} with {ended['delivered']} delivered, "
        f"and a receipt of {a.get(receipt)['delivered']} with closed={is_closed}"
    )


run(case)
