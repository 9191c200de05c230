"""After a hub's restore, two solvent, connected members wait for each other for good if one has over 1,024 lost payouts.

In the lost window a's customer, who has 900, deposits 100, lends 1,000 to b's, gets it back in 1,250 payouts, and
withdraws 900. The hub's operator repeats the deposit and finishes. With --control it comes back in 1,000 payouts.
"""

from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

from frame import run
from operators import Network, Node, need, within
from restores import back_up_once, has_hub, is_paid, listed, payout, restore_site, withdraw_cash


def owed(node: Node) -> Decimal:
    return Decimal(node.get("/v1/books")[0]["owed_in_payouts"])


def case(net: Network, control: bool) -> tuple[bool, str]:
    count, each = (1000, "1") if control else (1250, "0.80")
    hub = net.hub("york", "USD:2")
    a, b = net.node("a", hub, "900 USD"), net.node("b", hub, "1 USD")
    back_up_once(hub)
    deposit = ("ledger", "deposit", a.invite, "100", "USD", "--customer", "main", "--key", "wire")
    hub.must(*deposit)
    need("the loan", lambda: payout(a, b, "loan", "1000") and b.balance() == 1001, 90)
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda row: need("a row", lambda: "state" in payout(b, a, f"row{row}", each)), range(count)))
    need("its repayment", lambda: a.balance() == 1000, 90)
    withdraw_cash(a, "900")

    restore_site(hub)
    need("the nodes", lambda: has_hub(a, b) and "900.00" in hub.run("ledger", "withdrawals").out, 90)
    hub.must(*deposit)
    hub.must("restore", "--finish")
    is_clear = within(45, lambda: not any((owed(a), owed(b), listed(a), listed(b))))
    is_new_paid = is_paid(a, b, "new", 10)
    return is_clear and is_new_paid, (
        f"expected all to clear within 45 s; a owes {owed(a)} in payouts and b {owed(b)}, they list {listed(a)} and "
        f"{listed(b)} to make good with no deposit missing, and a new payout of 10 is paid: {is_new_paid}"
    )


run(case)
