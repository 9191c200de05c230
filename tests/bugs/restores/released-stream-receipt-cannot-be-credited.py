"""An outside payer streams 30 to a screened shop, which the backup has, and 20 more, which a restore loses.

The operator releases the review and then credits the total with `--lost`, as the guide and the refusal say. That is refused.
In the control the shop is not screened.
"""

import base64

from firm import must, open_account
from frame import run
from operators import Network, need
from outside import Sender, allow_loopback_pointers, api_url
from restores import back_up_once, restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    allow_loopback_pointers(a)
    net.main_hub.must("ledger", "deposit", b.invite, "500", "USD")
    open_account(b, "shop", interledger={"spsp": True})
    if not control:
        b.must("account", "screen", "shop")
    payer = Sender(a, "wallet", f"{api_url(b)}/pay/shop", 1)
    details = must(b, "POST", "/v1/accounts/shop/spsp")
    payer.to, payer.secret = details["destination_account"], base64.b64decode(details["shared_secret"])
    payer._send(30 * 10**9, 0)
    back_up_once(b)
    payer._send(20 * 10**9, 0)
    receipts = [it["received"] for it in b.get("/v1/accounts/shop/history")["entries"] if "received" in it]
    id = (receipts or b.get("/v1/reviews")["reviews"])[0]["id"]
    restore_site(b)
    b.must("token", "reset")
    if not control:
        need("the release", lambda: b.run("review", "release", id, "--account", "shop").code == 0, 100)
    said = b.run("deposit", "50", "USD", "--account", "shop", "--key", "lost-1", "--lost", id)
    return b.balance(
        "shop"
    ) == 50, f"expected 50; the shop has {b.balance('shop')}, and the credit exits {said.code}: {said.last_line}"


run(case)
