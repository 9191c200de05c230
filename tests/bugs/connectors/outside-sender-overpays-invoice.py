"""A STREAM sender that ignores the receiver's limit, and sends its packet again, overpays an invoice.

It sends 10 at a time to an invoice of 99.95, each with a minimum of 9.90. With --control it keeps to the limit.
"""

from decimal import Decimal

from operators import Network
from outside import CONTROL, Sender, allow_loopback_pointers, open_invoice, run


def case(net: Network) -> tuple[bool, str, str]:
    node = net.node("a", net.hub("york", "USD:2"), "1000 USD")
    allow_loopback_pointers(node)
    url, read = open_invoice(node, "99.95")
    sender = Sender(node, "payer", url, largest=10)
    sender.limit = sender.limit if CONTROL else 100 * 10**9
    for _ in range(20):
        sender.step()
    received = Decimal(read()["received"])
    return received <= Decimal("99.95"), "at most 99.95", f"{received}, with {sender.declined} packets declined"


run(case)
