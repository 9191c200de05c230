"""A relay that restarts together with the maker before it loses a whole swap of 400, if the price has moved at all.

sender - maker - relay - receiver. Both are back in well under a second, and the price has moved by 0.001%. The repeat
has another amount, so the relay does not know it for the bundle that it has listed. With --control the price stays.
"""

import signal
import threading
import time
from decimal import Decimal

from operators import Network, link, need
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    corridor = net.corridor("1000 USD", "1000 EUR", '{"EUR": "1"}')
    sender, maker, relay = corridor.sender, corridor.maker, corridor.receiver
    receiver = net.node("last", net.hubs[0], "10000 EUR")
    link(relay, receiver, "1000 EUR@york")
    need("a payment", lambda: sender.pay(receiver.address, "1", minimum="0.9").complete)
    paying = threading.Thread(target=lambda: sender.pay(receiver.address, "400", 30, minimum="300"))
    receiver.process.send_signal(signal.SIGSTOP)  # Only to hold the swap in flight for a moment.
    paying.start()
    need("the swap to leave", lambda: relay.lane(receiver)["flying_out"]["value"] != "0.00", 2)
    time.sleep(0.05)
    down = [maker, relay]
    for node in down:
        node.stop()
    receiver.process.send_signal(signal.SIGCONT)
    corridor.feed.prices = '{"EUR": "1"}' if CONTROL else '{"EUR": "0.99999"}'
    time.sleep(0.3)
    for node in down:
        node.start()
    paying.join()
    drift = lambda payer, payee: (
        Decimal(payee.lane(payer)["counters"]["earned"]) - Decimal(payer.lane(payee)["counters"]["owed"])
    )
    lost = drift(maker, relay), drift(relay, receiver)
    return (
        not any(lost),
        "no drift after an outage under 4 s",
        "the maker lost {:f} EUR, and the relay {:f}".format(*lost),
    )


run(case)
