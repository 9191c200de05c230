"""An outside payer pays 40 to a shop's standing STREAM address, and closes. The shop's node is restored, and has lost that.
The payer pays another 25 to the same address, before the operator credits the 40 with `--lost`.

If it is told to, the operator asks the payer, and credits the rest. `--strict` demands that the first credit does.
With `--credit-first` the operator is first, and the shop then refunds the 25. In the control the 25 go to a new address.
"""

import base64
import sys

from firm import CONTROL, must, open_account, run
from operators import carries, need
from outside import Sender, allow_loopback_pointers, api_url
from restores import back_up_once, restore_site

IS_CREDIT_FIRST = "--credit-first" in sys.argv
IS_STRICT = "--strict" in sys.argv


def case(net):
    a, b = net.line(2)
    allow_loopback_pointers(a)
    net.main_hub.must("ledger", "deposit", b.invite, "500", "USD")
    open_account(b, "shop", interledger={"spsp": True})
    payer = Sender(a, "wallet", f"{api_url(b)}/pay/shop", 1)

    def new_address():
        details = must(b, "POST", "/v1/accounts/shop/spsp")
        payer.to, payer.secret = details["destination_account"], base64.b64decode(details["shared_secret"])

    def pay(amount):
        payer._send(amount * 10**9, 0)
        payer.close()
        return next(it["received"] for it in b.get("/v1/accounts/shop/history")["entries"] if "received" in it)

    def credit():
        return b.run("deposit", "40", "USD", "--account", "shop", "--key", "lost-1", "--lost", lost["id"])

    new_address()
    back_up_once(b)
    lost = pay(40)
    restore_site(b)
    b.must("token", "reset")
    need("the link", lambda: carries(a, b) and carries(b, a) and a.pay(b.address, "1").complete, 60)
    said = credit() if IS_CREDIT_FIRST else None
    if CONTROL:
        new_address()
    new = pay(25)
    said = said or credit()
    if "ask that payer" in said.last_line and not IS_STRICT:
        b.must("deposit", str(65 - b.balance("shop")), "USD", "--account", "shop", "--key", "rest")
    seen = f"the same id: {new['id'] == lost['id']}; the credit exit {said.code} ({said.last_line}); the shop has {b.balance('shop')}"
    if not IS_CREDIT_FIRST:
        return (
            b.balance("shop") == 65,
            "the shop to have 40 and 25",
            f"the payer paid {500 - a.balance('wallet')}; {seen}",
        )
    b.must("restore", "--finish")
    refund = must(b, "POST", f"/v1/accounts/shop/receipts/{new['id']}/refund?to={a.address}")
    return refund["sent"] == "25.00", "the refund of the receipt of 25 to send 25", f"it sent {refund['sent']}; {seen}"


run(case)
