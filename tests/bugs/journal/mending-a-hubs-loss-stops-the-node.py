"""A hub loses a payout that is as old as history which has moved to the store, and the store is down. The node must go on.

With --untraced, the second release made the payout. The node finds it in its history once the store is back.
"""

import signal
import sys

from frame import run
from long_history import move_to_store
from operators import Network, need, within
from restores import has_hub, is_paid, listed, node_of_last_release, restore, save, start_accepting_loss, upgrade

IS_UNTRACED = "--untraced" in sys.argv


def case(net: Network, _control: bool) -> tuple[bool, str]:
    hub, away = net.hub("york", "USD:2"), net.folder / "away"
    payee, payer = net.node("payee", hub, "100 USD"), node_of_last_release(hub, "payer", "1000 USD", not IS_UNTRACED)
    save(hub, "old")
    hub.start()
    need("the hub", lambda: has_hub(payer, payee))
    payee.stop(signal.SIGTERM)
    need("the payout", lambda: is_paid(payer, payee, "rent", 20))
    upgrade(payer)
    store = move_to_store(payer)
    store.rename(away)
    payer.restart()

    restore(hub, "old")
    start_accepting_loss(hub)
    payee.start()
    if within(8, lambda: payer.process.poll() is not None):
        return False, f"expected it to run; saw {payer.log.read_text().splitlines()[-1]}"
    paid = payer.pay(payer.open_account("other", "USD"), "1")
    if IS_UNTRACED:
        away.rename(store)
    is_mended = within(20, lambda: (payee.balance(), listed(payer)) == (110, 0))
    return paid.complete and is_mended, f"expected a payment, and 110 at the payee; saw {paid}, and {payee.balance()}"


run(case)
