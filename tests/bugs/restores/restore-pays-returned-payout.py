"""A payout is pending in the backup, and is refused by the hub in the lost window, since its payee has no account yet.

The account is opened, and the payout is made under a new key. In the control the backup has the refusal.
"""

from firm import CONTROL, run
from operators import Node, need, within
from restores import back_up_once, has_hub, payout, restore_site


def case(net):
    hub = net.hub("york", "USD:2")
    a = net.node("a", hub, "1000 USD")
    b = Node(net, "b", "init", "b", "--hub", hub.invite, "--asset", "USD")
    b.start()
    hub.stop()
    payout(a, b, "first", "100")
    if not CONTROL:
        back_up_once(a)
    hub.start()
    need("the refusal", lambda: "returned" in payout(a, b, "first", "100")["state"], 60)
    if CONTROL:
        back_up_once(a)
    hub.must("ledger", "deposit", b.invite, "0", "USD")
    need("the second", lambda: payout(a, b, "second", "100")["state"] == "paid" and b.balance() == 100, 60)
    restore_site(a)
    a.must("token", "reset")
    need("the hub", lambda: has_hub(a), 60)
    need("the repeat", lambda: payout(a, b, "second", "100").get("state") == "paid")
    within(5, lambda: b.balance() != 100)
    return (
        b.balance() == 100,
        "the payee to have 100",
        f"{b.balance()}, the payer {a.balance()}, and the returned payout {payout(a, b, 'first', '100')['state']}",
    )


run(case)
