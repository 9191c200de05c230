"""An outside payer streams 30, which the backup has, and 20 more, which a restore loses. The operator credits the total with
`--lost`, and the payer closes its connection. The receipt must then be closed. In the control nothing is lost or credited.
"""

import base64
import time

from firm import must, open_account
from frame import run
from operators import Network, carries, need
from outside import Sender, allow_loopback_pointers, api_url
from restores import back_up_once, restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    allow_loopback_pointers(a)
    net.main_hub.must("ledger", "deposit", b.invite, "500", "USD")
    open_account(b, "shop", interledger={"spsp": True})
    payer = Sender(a, "wallet", f"{api_url(b)}/pay/shop", 1)
    details = must(b, "POST", "/v1/accounts/shop/spsp")
    payer.to, payer.secret = details["destination_account"], base64.b64decode(details["shared_secret"])
    payer._send(30 * 10**9, 0)
    back_up_once(b)
    if not control:
        payer._send(20 * 10**9, 0)
    id = next(it["received"]["id"] for it in b.get("/v1/accounts/shop/history")["entries"] if "received" in it)
    restore_site(b)
    b.must("token", "reset")
    need("the link", lambda: carries(a, b) and carries(b, a) and a.pay(b.address, "1").complete, 60)
    if not control:
        b.must("deposit", "50", "USD", "--account", "shop", "--key", "lost-1", "--lost", id)
    payer.close()
    b.must("restore", "--finish")
    time.sleep(5)
    receipt = b.get(f"/v1/accounts/shop/receipts/{id}")
    return receipt[
        "closed"
    ], f"expected a closed receipt; closed is {receipt['closed']}, and the shop has {b.balance('shop')}"


run(case)
