"""The credit for a lost receipt is made without `--invoice`, and the operator runs it again with that option.

It exits with 0, but the invoice stays open, and is paid twice. The control gives the option both times.
"""

from firm import CONTROL, must, open_account, pay, run
from operators import carries, need
from restores import back_up_once, restore_site


def case(net):
    a, b = net.line(2)
    net.main_hub.must("ledger", "deposit", b.invite, "500", "USD")
    open_account(b, "shop")
    invoice = must(b, "POST", "/v1/accounts/shop/invoices", {"key": "i", "amount": "100"})

    def settle(key):
        return pay(a, "main", key, invoice["address"], "101", invoice=invoice["id"], deliver="100")

    back_up_once(b)
    credit = "deposit", "100", "USD", "--account", "shop", "--key", "c", "--lost", settle("one")["id"]
    restore_site(b)
    b.must("token", "reset")
    need("the link", lambda: carries(a, b) and carries(b, a), 60)
    named = "--invoice", invoice["id"]
    b.must(*credit, *named * CONTROL)
    code = b.run(*credit, *named).code
    b.must("restore", "--finish")
    state, second = b.get(f"/v1/accounts/shop/invoices/{invoice['id']}")["state"], settle("two")["state"]
    return (
        code != 0 or state == "paid",
        "a refusal, or a paid invoice",
        f"exit {code}, the invoice {state}, and a second payment {second}: the shop has {b.balance('shop')}",
    )


run(case)
