"""A refund that the operator wrote off is sent again by the repeat of its request, so the payer is refunded twice.

The payer's mirrors stall as the refund arrives, so its node takes the refund and cannot say so. The shop's operator writes
the pending payment off. The mirrors come back, and the shop repeats its request. --control leaves out the write-off.
"""

import signal
import time

from firm import CONTROL, call, must, open_account, pay, run
from operators import need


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
    if not CONTROL:
        abandon = f"/v1/accounts/shop/payments/{key}/abandon?doubt=write_off"
        need("the write-off", lambda: call(a, "POST", abandon)[0] == 200, 30)
    for mirror in b.mirrors:
        mirror.send_signal(signal.SIGCONT)
    need("the first refund to show", lambda: b.balance() == before, 30)
    repeat = must(a, "POST", path, token=token)
    got = b.balance() - before + 60
    return (
        got == 60,
        "60 USD back at the payer",
        f"{got}; the repeat gave {repeat['order']['key'][-2:]} {repeat['state']}",
    )


run(case)
