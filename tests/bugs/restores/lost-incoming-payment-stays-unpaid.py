"""A payer opens an incoming payment of 40 at a shop's wallet address, and pays it. The shop's node is restored, and has lost that.

The operator credits it with `--lost ID --invoice ID`, as the guide says. In the control the shop had opened the invoice.
"""

from firm import CONTROL, must, open_account, pay, run
from operators import need
from outside import allow_loopback_pointers, api_url
from restores import back_up_once, restore_site


def case(net):
    a, b = net.line(2)
    allow_loopback_pointers(a)
    net.main_hub.must("ledger", "deposit", b.invite, "500", "USD")
    open_account(b, "shop", interledger={"spsp": True})
    to = must(b, "POST", "/v1/accounts/shop/invoices", {"key": "i", "amount": "40"})["url"] if CONTROL else None
    back_up_once(b)
    fields = {} if CONTROL else {"deliver": "40"}
    need(
        "the payment",
        lambda: pay(a, "main", "k", to or f"{api_url(b)}/pay/shop", "41", mode="auto", **fields)["state"] == "complete",
    )
    (lost,) = [it["received"] for it in b.get("/v1/accounts/shop/history")["entries"] if "received" in it]
    restore_site(b)
    b.must("token", "reset")
    names = ("--lost", lost["id"], "--invoice", lost["invoice"])
    credit = b.run("deposit", "40", "USD", "--account", "shop", "--key", "lost-1", *names)
    state = b.api("GET", f"/v1/accounts/shop/invoices/{lost['invoice']}")[1].get("state")
    return (
        (b.balance("shop"), state) == (40, "paid"),
        "the shop to have 40, and the invoice to be paid",
        f"the credit exit {credit.code} ({credit.last_line}); the shop has {b.balance('shop')}, and the invoice is {state}",
    )


run(case)
