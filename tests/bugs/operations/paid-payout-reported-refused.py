"""A payout that was paid is reported as "refused, no money moved" once its account is closed.

The steps of docs/guides/retiring.md: pay the customer out, then close the account. The hub is down for a moment, so
`payout` exits 4 and says to run it again with its key. The payout is then paid, and that second run exits 3.
With --control the account stays open.
"""

from decimal import Decimal

from operators import SetupError, need, network
from pairs import run


def main(control):
    with network() as net:
        a, b = net.line(2)
        hub = net.main_hub
        a.open_account("carol", "USD")
        hub.must("ledger", "deposit", a.invite, "50", "USD", "--customer", "carol")
        command = ("payout", b.key, "50", "USD", "--memo", "main", "--account", "carol", "--key", "closing")
        hub.stop()
        first = a.run(*command)
        if first.code != 4:
            raise SetupError(f"the first run exited {first.code}")
        if not control:
            print(a.must("account", "remove", "carol").last_line)
        hub.start()
        need("the payout to arrive", lambda: b.balance() == Decimal(10050))
        need("the node to hear of it", lambda: a.get("/v1/status")["pending_payouts"] == 0)
        again = a.run(*command)
        print(
            f"50 USD arrived; expected the same command to exit 0 (or at least not 3, 'no money moved'); it exited {again.code}: {again.last_line}"
        )
        return again.code in (1, 3)


run(main)
