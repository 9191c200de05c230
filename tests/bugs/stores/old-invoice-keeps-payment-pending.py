"""A payment of an old invoice cannot end, or be cancelled, while its receiver's store is down. Its amount stays reserved.

The control leaves the store up.
"""

from firm import must
from frame import run
from long_history import move_to_store
from operators import Network, need, within

PAYMENTS = "/v1/accounts/main/payments"


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    invoice = must(b, "POST", "/v1/accounts/main/invoices", {"key": "old", "amount": "100", "expires_in_s": 1})
    store = move_to_store(b)
    b.restart()
    if not control:
        store.rename(net.folder / "away")
    need("a new payment", lambda: a.pay(b.address, "1").complete)

    order = {"key": "bill", "to": b.address, "amount": "100", "deliver": "100", "invoice": invoice["id"]}
    a.insist("POST", f"{PAYMENTS}?wait_s=5", order | {"timeout_s": 2})
    a.api("POST", f"{PAYMENTS}/bill/cancel?wait_s=0")
    has_ended = within(45, lambda: a.get(f"{PAYMENTS}/bill")["state"] == "failed")
    payment = a.get(f"{PAYMENTS}/bill")
    return has_ended, (
        f"expected it to fail soon after its 2 s; it is {payment['state']} ({payment['failure']['message']}) with "
        f"{a.balance(field='reserved')} reserved, and a plain payment is {a.pay(b.address, '1')}"
    )


run(case)
