"""A payment that meets a connector near its ceiling goes on in specks after the room is back, and ends partial.

The connector has a ceiling of 300 and a largest packet of 10, as in the manual. A first payment fills it. A second, of
200, begins, and a second later the connector is paid out and has room for all of it. With --control the connector is
paid out before the second payment begins.
"""

import time

from operators import SetupError
from wire import CONTROL, Client, Receiver, pay, route, run, told


def case(net):
    a, _b, c = net.line(3)
    receiver = Receiver()
    connector = Client(c, "acme", receiver.answer, ceiling="300", largest_packet="10")
    route("g.acme", connector, a)
    pay(a, {"key": "first", "amount": "400", "timeout_s": 3} | receiver.details("g.acme.first"), 20)
    room = 300 - connector.balance()

    def settle():
        status, body = c.api("POST", "/v1/accounts/acme/withdrawals", {"key": "w", "amount": "290"})
        if status >= 300:
            raise SetupError(f"the payout: {body}")

    order = {"key": "second", "amount": "200"} | receiver.details("g.acme.second")
    if CONTROL:
        settle()
    pay(a, order, 0)
    if not CONTROL:
        time.sleep(1)
        settle()
    payment = pay(a, order, 45)
    seen = f"{told(payment)} in {payment['packets']} packets (the first payment had left room for {room:f})"
    return payment["state"] == "complete" and payment["packets"] < 1000, "complete, in some 20 packets", seen


run(case)
