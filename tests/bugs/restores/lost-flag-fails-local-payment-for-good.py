"""A customer pays 20 to a shop at the same node, and a restore loses that. Her backend repeats it with `lost: true`.

The API says that this books what had arrived under the key. If it does not, the plain repeat or the operator's charge must.
In the control the shop is at a peer.
"""

from firm import call, must, open_account
from frame import run
from operators import Network, carries, need, within
from restores import back_up_once, restore_site
from unbacked import decide_all

PAYMENTS = "/v1/accounts/amina/payments"


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    payee = b if control else a
    shop, _ = open_account(payee, "shop")
    net.main_hub.must("ledger", "deposit", a.invite, "2000", "USD")
    _, token = open_account(a, "amina", "20")
    back_up_once(a)
    order = {"key": "k", "to": shop, "amount": "20"}
    need("the payment", lambda: must(a, "POST", PAYMENTS, order, token)["state"] == "complete", 0)
    restore_site(a)
    a.must("token", "reset")
    need("the link", lambda: carries(a, b), 60)
    first = call(a, "POST", f"{PAYMENTS}?wait_s=10", order | {"lost": True}, token)[1]
    plain = must(a, "POST", f"{PAYMENTS}?wait_s=5", order, token)
    a.must("restore", "--finish")
    said = decide_all(a, "--charge").last_line
    held = within(5, lambda: (a.balance("amina"), payee.balance("shop")) == (0, 20))
    return held, (
        f"expected amina to have 0 and the shop 20; they have {a.balance('amina')} and {payee.balance('shop')}. The repeat was "
        f"{first.get('state', first)}: {first.get('failure')}. Without the flag it is {plain['state']}, and the charge said {said!r}"
    )


run(case)
