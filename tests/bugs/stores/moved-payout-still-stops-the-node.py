"""A payout that 7ee4699c moved to the store still stops the upgraded node, if its hub loses it while the store is down.

In the control the new program moves the history, and so keeps the payout on the disk.
"""

import signal

from frame import run
from long_history import move_to_store
from operators import Network, need, within
from releases import on_released, upgrade
from restores import has_hub, is_paid, restore, save, start_accepting_loss


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    payee = net.node("payee", hub, "100 USD")
    with on_released(net, control):
        payer = net.node("payer", hub, "1000 USD")
    save(hub, "old")
    hub.start()
    need("the hub", lambda: has_hub(payer, payee))
    payee.stop(signal.SIGTERM)
    need("the payout", lambda: is_paid(payer, payee, "rent", 20))
    with on_released(net, control):
        store = move_to_store(payer)
    upgrade(payer)
    need("the upgrade", payer.ready)
    store.rename(net.folder / "away")
    payer.restart()

    restore(hub, "old")
    start_accepting_loss(hub)
    has_ended = within(15, lambda: payer.process.poll() is not None)
    return not has_ended, (
        f"expected the node to run; its exit status is {payer.process.poll()}: "
        f"{payer.log.read_text().splitlines()[-1][:90]}"
    )


run(case)
