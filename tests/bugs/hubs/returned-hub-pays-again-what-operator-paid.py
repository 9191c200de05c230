"""A payout that the operator paid itself when it retired a hub is paid a second time when that hub is joined again.

`retire-hub --help` says of `--payouts paid`: "The payees have the money, from the hub or from you".
With --control the node runs 7ee4699c, which sends nothing again.
"""

import signal

from frame import run
from operators import Network, need, within
from releases import on_released


def case(net: Network, control: bool) -> tuple[bool, str]:
    home, york = net.hub("leeds", "USD:2"), net.hub("york", "USD:2")
    b = net.node("b", home, "1 USD")
    with on_released(net, not control):
        a = net.maker("a", home, "500 USD")
    for node in (a, b):
        node.must("join", york.invite)
        york.must("ledger", "deposit", node.invite, "0", "USD")
    york.must("ledger", "deposit", a.invite, "100", "USD", "--customer", "main")
    need("the deposit", lambda: a.balance(asset="USD@york") == 100)
    york.stop(signal.SIGTERM)
    order = {"key": "rent", "method": "USD@york", "amount": "100", "to": b.key, "memo": "main"}
    need("the payout", lambda: a.api("POST", "/v1/accounts/main/payouts", order)[1].get("state") == "pending")
    a.must("withdraw", "100", "USD@leeds", "--to", b.key, "--memo", "main", "--key", "rent-by-hand")
    need("the payee's money", lambda: b.balance() == 101)
    need("the retirement", lambda: a.run("retire-hub", "york", "--payouts", "paid").code == 0)
    york.start()
    a.must("join", york.invite)
    need("the books", lambda: a.get("/v1/books")[1]["reconciled"], 60)
    is_twice = within(10, lambda: b.balance() > 101)
    return not is_twice, (
        f"expected the payee to get 100; saw {b.balance() - 1}, the equities {[it['equity'] for it in a.get('/v1/books')]} "
        f"of 500, {len(a.must('review', 'list', '--json').json())} reviews, and the problems {a.get('/v1/status')['problems']}"
    )


run(case)
