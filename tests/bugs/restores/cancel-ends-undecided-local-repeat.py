"""A customer sends 20 by a firm quote to a bureau of the same node, whose clerk pays it out. A restore loses all of that.

The repeat waits for the operator, as the guide says. The customer sees it pending, and cancels it with her own token. It fails
with nothing charged, and leaves `restore --undecided`, so she keeps the 20 and the bureau is never credited. In the control
she does not cancel. With --other-node the bureau is at a peer, and with --no-quote there is no quote.
"""

import sys
import time

from firm import call, must, open_account
from frame import run
from operators import Network, carries, need, within
from releases import open_bureau
from restores import back_up_once, restore_site

AMINA = "/v1/accounts/amina"
HAS_NO_QUOTE = "--no-quote" in sys.argv


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    payee = b if "--other-node" in sys.argv else a
    bureau = open_bureau(payee)
    net.main_hub.must("ledger", "deposit", a.invite, "2000", "USD")
    need("a budget", lambda: a.run("budget", "set", "1000", "USD").code == 0)
    _, token = open_account(a, "amina", "20")
    back_up_once(a)
    order = {"key": "k", "to": bureau, "amount": "20", "payee": {"name": "Bruno"}}
    if not HAS_NO_QUOTE:
        order["quote"] = must(a, "POST", f"{AMINA}/quotes", order, token)["id"]
    order["mode"] = "atomic"
    id = must(a, "POST", f"{AMINA}/payments?wait_s=10", order, token)["id"]
    paid_out = ("remittance", "paid-out", id, "-a", "bureau", "--reference", "cash")
    payee.must("remittance", "take", id, "-a", "bureau", "--key", "till")
    payee.must(*paid_out)
    had = payee.balance("bureau")
    need("the bureau's money", lambda: had > 19, 0)

    restore_site(a)
    a.must("token", "reset")
    need("the link", lambda: carries(a, b), 60)
    repeat = must(a, "POST", f"{AMINA}/payments?wait_s=2", order, token)["state"]
    payee.run(*paid_out)
    cancel = None if control else call(a, "POST", f"{AMINA}/payments/k/cancel?wait_s=2", None, token)[0]
    a.must("restore", "--finish")
    listed = a.must("restore", "--undecided", "--json").json()
    if listed:
        (lines := net.folder / "paid").write_text("".join(f"{it['id']}\n" for it in listed))
        a.must("restore", "--charge", lines)
    time.sleep(2)

    def is_credited() -> bool:
        payee.run("review", "release", id, "--account", "bureau")
        payee.run("remittance", "take", id, "-a", "bureau", "--key", "till")
        payee.run(*paid_out)
        return payee.balance("bureau") == had

    held = within(8, is_credited) and a.balance("amina") == 0
    it = a.get(f"{AMINA}/payments/k")
    return held, (
        f"expected amina to have 0 and the bureau {had}; they have {a.balance('amina')} and {payee.balance('bureau')}. The repeat "
        f"was {repeat}, the cancel got {cancel}, {len(listed)} were listed, and it is {it['state']}: {it['failure']}"
    )


run(case)
