"""After a lost answer and a price move of 1.5%, a delivered payment never ends, and its connector gets nothing.

The payer has one maker, which it does not list as trusted, so it states a minimum: 90 EUR for 100 USD. The connector delivers 90.8 EUR
and answers 502. The euro then gains 1.5%, which passes that minimum. The last node's operator pays the connector from its list, and
the payer's operator charges the payment, and still nothing ends. With --control the price stays.
"""

import time

from lost_answer import lose_answer
from wire import pay, run, told, unpaid


def case(net):
    payer, last, connector, receiver, order = lose_answer(net, "90")
    first, reimbursed = pay(payer, order, 40), connector.balance()
    for packet in unpaid(last):
        last.must("unpaid", "pay", packet["id"])
    payer.run("payment", "k", "--abandon", "--charge")
    time.sleep(10)
    payment, reserved = pay(payer, order, 0), payer.balance(field="reserved")
    return (
        payment["sent"] == "100.00" and reserved == 0,
        "the payment to end, at the latest once both operators have settled it",
        (
            f"{told(first)}; the connector delivered {receiver.received()} and was reimbursed {reimbursed}; "
            f"after `unpaid pay` and a charge: {payment['state']}, sent {payment['sent']}, {reserved} still reserved"
        ),
    )


run(case)
