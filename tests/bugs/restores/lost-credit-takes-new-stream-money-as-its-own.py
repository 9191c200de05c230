"""An outside payer streams 30, which the backup has, 20, which a restore loses, and 15 after the restore.

The operator releases the review and credits the 50 that its records show with `--lost`. That must make 65, or be
refused with the advice to ask the payer, which must then make 65.
With --plain the shop is not screened. In the control nothing comes after the restore.
"""

import base64
import sys

from firm import must, open_account
from frame import run
from operators import Network, carries, need
from outside import Sender, allow_loopback_pointers, api_url
from restores import back_up_once, restore_site

IS_PLAIN = "--plain" in sys.argv


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    allow_loopback_pointers(a)
    net.main_hub.must("ledger", "deposit", b.invite, "500", "USD")
    open_account(b, "shop", interledger={"spsp": True})
    is_screened = not IS_PLAIN
    if is_screened:
        b.must("account", "screen", "shop")
    payer = Sender(a, "wallet", f"{api_url(b)}/pay/shop", 1)
    details = must(b, "POST", "/v1/accounts/shop/spsp")
    payer.to, payer.secret = details["destination_account"], base64.b64decode(details["shared_secret"])
    before = a.balance("wallet")
    payer._send(30 * 10**9, 0)
    receipts = [it["received"] for it in b.get("/v1/accounts/shop/history")["entries"] if "received" in it]
    id = (receipts or b.get("/v1/reviews")["reviews"])[0]["id"]
    back_up_once(b)
    payer._send(20 * 10**9, 0)
    restore_site(b)
    b.must("token", "reset")
    need("the link", lambda: carries(a, b) and carries(b, a) and a.pay(b.address, "1").complete, 60)
    if not control:
        payer._send(15 * 10**9, 0)
    if is_screened:
        need("the release", lambda: b.run("review", "release", id, "--account", "shop").code == 0, 100)
    said = b.run("deposit", "50", "USD", "--account", "shop", "--key", "lost-1", "--lost", id)
    paid = before - a.balance("wallet")
    if not control and said.code and "ask that payer" in said.last_line:
        # The receipt shows all but the 20 that were lost, so the rest is not worked out from the balance under test.
        b.must("deposit", "20", "USD", "--account", "shop", "--key", "rest")
    has = b.balance("shop")
    return has == paid, (
        f"expected all of the {paid} that was paid; the shop has {has}, and the credit exits {said.code}: {said.last_line}"
    )


run(case)
