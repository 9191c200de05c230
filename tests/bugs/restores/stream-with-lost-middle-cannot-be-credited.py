"""An outside payer streams 100 to a shop's payment pointer, in packets of 10. The shop's node is restored halfway, and has lost
the first 50. The payer carries on, and closes. The operator then credits the receipt's total with `--lost`, as the guide says.

If it is told to, it asks the payer, and credits the rest. `--strict` demands that the first credit does.
With --backed the backup has the first packet, and the operator is quicker than the payer's close.
In the control the backup has the first packet, and the restore comes after the last.
"""

import sys

from firm import CONTROL, open_account, run
from operators import carries, need
from outside import Sender, allow_loopback_pointers, api_url
from restores import back_up_once, restore_site

IS_STRICT = "--strict" in sys.argv
IS_BACKED = "--backed" in sys.argv


def case(net):
    a, b = net.line(2)
    allow_loopback_pointers(a)
    net.main_hub.must("ledger", "deposit", b.invite, "500", "USD")
    open_account(b, "shop", interledger={"spsp": True})
    payer = Sender(a, "wallet", f"{api_url(b)}/pay/shop", 10)

    def pay(packets):
        for _ in range(packets):
            payer._send(10 * 10**9, 0)

    backed, later = int(CONTROL or IS_BACKED), 0 if CONTROL else 5
    pay(backed)
    back_up_once(b)
    pay(10 - backed - later)
    (receipt,) = [it["received"] for it in b.get("/v1/accounts/shop/history")["entries"] if "received" in it]
    restore_site(b)
    b.must("token", "reset")
    need("the link", lambda: carries(a, b) and carries(b, a) and a.pay(b.address, "1").complete, 60)
    pay(later)
    if not backed:
        payer.close()
    credit = b.run("deposit", "100", "USD", "--account", "shop", "--key", "lost-1", "--lost", receipt["id"])
    if "ask that payer" in credit.last_line and not IS_STRICT:
        b.must("deposit", str(50 - 10 * backed), "USD", "--account", "shop", "--key", "rest")
    return (
        b.balance("shop") == 100,
        "the shop to have the 100 that were paid",
        (
            f"the payer paid {500 - a.balance('wallet')}; the credit exit {credit.code} ({credit.last_line}); "
            f"the shop has {b.balance('shop')}"
        ),
    )


run(case)
