"""A refund that was written off is sent to the payer again, once a try to another address has failed in between.

The payer's mirrors stall as the refund arrives, so its node takes it and cannot say so. The operator writes it off, and then
tries `--to` an address that has no account. That fails and costs nothing. The shop repeats its first request, which was
blocked before. --control leaves out the failed try.
"""

import signal
import time

from firm import CONTROL, call, must, open_account, pay, run
from operators import SetupError, need


def case(net):
    a, b = net.line(2)
    shop, token = open_account(a, "shop")
    before = b.balance()
    path = f"/v1/accounts/shop/receipts/{pay(b, 'main', 'sale', shop, '60', refundable=True)['id']}/refund"
    time.sleep(1)
    for mirror in b.mirrors:
        mirror.send_signal(signal.SIGSTOP)
    key = must(a, "POST", f"{path}?wait_s=1", token=token)["order"]["key"]
    time.sleep(7)
    abandon = f"/v1/accounts/shop/payments/{key}/abandon?doubt=write_off"
    need("the write-off", lambda: call(a, "POST", abandon)[0] == 200, 30)
    for mirror in b.mirrors:
        mirror.send_signal(signal.SIGCONT)
    need("the first refund to show", lambda: b.balance() == before, 30)
    if not CONTROL and must(a, "POST", f"{path}?to={b.address}x")["state"] != "failed":
        raise SetupError("the try to a wrong address did not fail")
    repeat = must(a, "POST", path, token=token)
    got = b.balance() - before + 60
    return (
        got == 60,
        "60 USD back at the payer",
        f"{got}; the repeat gave try {repeat['order']['key'][-1]}, {repeat['state']}",
    )


run(case)
