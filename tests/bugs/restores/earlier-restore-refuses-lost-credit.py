"""A node is restored twice. Between the two an outside payer streams 30, which the second backup has, and 20, which it lacks.

Nothing comes after the second restore, so the credit of 50 with `--lost` must be taken. In the control there is no first restore.
"""

import base64

from firm import must, open_account
from frame import run
from operators import Network, carries, need
from outside import Sender, allow_loopback_pointers, api_url
from restores import back_up_once, destroy


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    allow_loopback_pointers(a)
    net.main_hub.must("ledger", "deposit", b.invite, "500", "USD")
    open_account(b, "shop", interledger={"spsp": True})

    def restore() -> None:
        destroy(b)
        b.must("backup", "set", net.folder / "store")
        b.must("restore")
        b.launch()
        need("the start", lambda: b.run("token", "reset", "admin").code == 0 and b.ready())
        need("the link", lambda: carries(a, b) and carries(b, a) and a.pay(b.address, "1").complete, 60)

    if not control:
        back_up_once(b)
        restore()
        b.must("restore", "--finish")
    payer = Sender(a, "wallet", f"{api_url(b)}/pay/shop", 1)
    details = must(b, "POST", "/v1/accounts/shop/spsp")
    payer.to, payer.secret = details["destination_account"], base64.b64decode(details["shared_secret"])
    for _ in range(2):
        payer._send(15 * 10**9, 0)
    (id,) = {it["received"]["id"] for it in b.get("/v1/accounts/shop/history")["entries"] if "received" in it}
    b.run("backup", "off")
    back_up_once(b)
    payer._send(20 * 10**9, 0)
    restore()
    had = b.balance("shop")
    need("the backup's part", lambda: had == 30, 0)
    said = b.run("deposit", "50", "USD", "--account", "shop", "--key", "lost-1", "--lost", id)
    return b.balance(
        "shop"
    ) == 50, f"expected 50 at the shop; it has {b.balance('shop')}, and the credit exits {said.code}: {said.last_line}"


run(case)
