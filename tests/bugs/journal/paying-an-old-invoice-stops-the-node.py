"""A peer pays an open invoice whose row has moved to the store, which is down. The receiver's node must go on.

In the control, the store is up.
"""

import time

from frame import run
from long_history import PAYMENTS, pay_all, share_on_disk
from operators import Network, need

COUNT = 24_000


def case(net: Network, control: bool) -> tuple[bool, str]:
    (a, b), store = net.line(2), net.folder / "store"
    to = a.open_account("shop", "USD")
    invoice = a.insist("POST", "/v1/accounts/shop/invoices", {"key": "old", "amount": "3"})[1]["id"]
    a.must("backup", "set", store)
    pay_all(a, to, range(COUNT))
    a.must("backup", "retain", "0")
    need("old rows to be dropped", lambda: share_on_disk(a.folder / "data/history/rows") < 0.5, 120)
    need("a payment", lambda: b.pay(to, "1").complete)
    if not control:
        store.rename(net.folder / "away")
    order = {"key": "late", "to": to, "amount": "3", "deliver": "3", "invoice": invoice, "timeout_s": 3}
    state = b.insist("POST", f"{PAYMENTS}?wait_s=5", order)[1]["state"]
    time.sleep(2)
    code = a.process.poll()
    return code is None, f"expected it to run; saw the exit {code}, a payment {state}, and {a.log.read_text()[-1500:]}"


run(case)
