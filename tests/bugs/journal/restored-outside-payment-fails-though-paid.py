"""A payment to a wallet that was pending in the backup ends as `failed` after a restore, though the lost books paid it.

It must be in doubt, with its amount reserved, until the operator charges it. That must not pay the connector again.
With --in-time the restore is finished before its timeout, and it is paid twice.
"""

import sys
import time
from decimal import Decimal

from frame import run
from operators import Network, need
from outside import reject, told, wallet_behind_a_peer
from restores import back_up_once, restore_site

PAYMENT = "/v1/accounts/main/payments/rent"


def case(net: Network, _control: bool) -> tuple[bool, str]:
    a, wallet = wallet_behind_a_peer(net)
    before, answer = a.balance(), wallet.answer
    wallet.answer = lambda _: reject("T01")
    order = {"key": "rent", "to": wallet.address, "amount": "40", "mode": "auto", "timeout_s": 10}
    a.api("POST", "/v1/accounts/main/payments?wait_s=0", order)
    times_out = time.monotonic() + 10
    back_up_once(a)
    wallet.answer = answer
    need("the payment", lambda: a.get(PAYMENT)["state"] == "complete")

    restore_site(a)
    time.sleep(0 if "--in-time" in sys.argv else max(0, times_out - time.monotonic()))
    a.must("restore", "--finish")
    a.restart()
    time.sleep(3)
    shown, reserved = a.get(PAYMENT), a.balance(field="reserved")
    a.api("POST", f"{PAYMENT}/abandon?doubt=charge")
    doubt = (shown["state"], Decimal(shown["in_doubt"]), reserved)
    got, paid, sent = sum(wallet.got.values()), before - a.balance(), Decimal(a.get(PAYMENT)["sent"])
    is_over = a.get(PAYMENT)["attempts"] == shown["attempts"] and a.balance(field="reserved") == 0
    return doubt == ("abandoned", 40, 40) and got == paid == sent == 40 and is_over, (
        f"expected 40 in doubt, and then charged; saw {told(shown)}. The wallet has {got}, and the customer paid {paid}"
    )


run(case)
