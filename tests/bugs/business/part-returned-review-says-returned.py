"""A screening return of which a piece was written off says `returned`, 3000, while 428.57 has not left and is in no review.

--control charges the piece in doubt in place of the write-off. A repeat must also get the same answer.
"""

import signal
from decimal import Decimal

from firm import CONTROL, call, must, open_account, pay, run
from operators import need


def case(net):
    a, b = net.line(2)
    shop, _ = open_account(a, "shop")
    open_account(b, "buyer", "3000")
    must(a, "PUT", "/v1/accounts/shop/screening", {"screened": True})
    receipt = pay(b, "buyer", "order", shop, "3000", mode="auto", refundable=True)["id"]
    need("a payment", lambda: a.pay(b.address, "1").complete)
    b.process.send_signal(signal.SIGSTOP)
    back = f"/v1/accounts/shop/reviews/{receipt}/return"
    first = must(a, "POST", f"{back}?wait_s=1")
    order = first["payment"]["order"]
    abandon = f"/v1/accounts/{order['account']}/payments/{order['key']}/abandon"
    doubt = Decimal(must(a, "POST", abandon)["in_doubt"])
    decide = f"{abandon}?doubt={'charge' if CONTROL else 'write_off'}"
    need("the decision", lambda: call(a, "POST", decide)[0] == 200, 40)
    b.process.send_signal(signal.SIGCONT)
    need("a payment", lambda: a.pay(b.address, "1").complete, 40)
    command = ["review", "return", receipt, "--account", "shop"]
    once, again = a.run(*command), a.run(*command)
    seen = f"{doubt:.2f} in doubt; exit {once.code}, then {again.code} ({again.err.strip()}); the buyer has {b.balance('buyer'):.2f}"
    state, left = a.get(f"/v1/accounts/shop/reviews/{receipt}")["state"], a.balance("_node")
    held = (state == "returned") == (left == 0) == (once.code == 0) and once.code == again.code
    return held, "`returned` only once nothing is left to return", f"{state}, with {left:.2f} in _node; {seen}"


run(case)
