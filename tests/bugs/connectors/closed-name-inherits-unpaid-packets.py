"""A closed connector's name opens for a newcomer without `reopen`, and the newcomer is paid for the packet that it delivered.

The connector delivers 50 to a receiver with no total, and its answer is lost. Its account is closed, and a customer gets the
name. Then the payer's operator charges the doubt. With --control the customer has another name.
"""

import time

from operators import SetupError
from wire import CONTROL, Client, Receiver, pay, route, run, told


def case(net):
    a, b = net.line(2)
    receiver, name = Receiver(tells_total=False), "other" if CONTROL else "acme"
    route("g.acme", Client(b, "acme", lambda prepare: (receiver.answer(prepare), 502)[prepare.amount > 0]), a)
    payment = pay(a, {"key": "k", "amount": "50"} | receiver.details("g.acme.bruno"), 20)
    if payment["state"] != "abandoned":
        raise SetupError(told(payment))
    b.api("DELETE", "/v1/routes/g.acme")
    closed = b.api("DELETE", "/v1/accounts/acme")[0]
    opened = b.run("account", "add", name, "USD")
    if closed >= 300 or opened.code:
        return True, "a refusal, or no money for the newcomer", f"closing gave {closed}; {opened.last_line}"
    a.api("POST", "/v1/accounts/main/payments/k/abandon?doubt=charge")
    time.sleep(1)
    return b.balance(name) == 0, "a refusal, or no money for the newcomer", f"the newcomer has {b.balance(name)}"


run(case)
