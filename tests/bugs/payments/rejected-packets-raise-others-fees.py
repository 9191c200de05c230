"""One account's packets that a receiver turns away, at no cost, put other customers on a dearer relay.

Two honest relays lead to the last node, with fees of 0.01% and 0.2%. One client sends 50 packets a second to an account there that
answers F99. Another client's packets, and ordinary payments, then go by the dear relay. With --control that account takes them.
"""

import time
from decimal import Decimal

from operators import Network, link
from wire import CONTROL, Client, fulfill, money, plain, reject, run


def case(net: Network) -> tuple[bool, str, str]:
    payer, _, last = net.line(3)
    dear = net.node("dear", net.main_hub, "10000 USD")
    dear.put("/v1/fee", {"fee_ppm": 2000})
    link(payer, dear, "1000 USD")
    link(dear, last, "1000 USD")
    time.sleep(4)
    got = []
    shop = Client(last, "shop", lambda packet: (got.append(money(packet.amount)), fulfill(packet.data))[1])
    full = Client(last, "full", lambda packet: fulfill(packet.data) if CONTROL else reject("F99"))
    one, other = Client(payer, "one", balance="100"), Client(payer, "other", balance="1000")
    net.repeat(0.02, lambda: one.send(plain(full.address, "0.01")))
    time.sleep(3)
    paid = []
    for _ in range(10):
        other.send(plain(shop.address, "10"))
        paid.append(payer.pay(last.address, "10").delivered)
        time.sleep(1)
    dearer = [sum(it < Decimal("9.99") for it in amounts) for amounts in (got, paid)]
    return (
        sum(dearer) <= 2,
        "others keep the cheap relay",
        "{} of 10 packets and {} of 10 payments paid 0.2%".format(*dearer),
    )


run(case)
