"""After a lost answer, a connector at a node of the last release, past a relay, is not paid until an operator acts.

a (new) - relay - b (both TALLOW_OLD_BIN). b's connector delivers 50 and answers 502. With --control b is upgraded too.
"""

from lost_answer import half_upgraded_line
from operators import Network, within
from wire import Client, Receiver, pay, route, run, told


def case(net: Network) -> tuple[bool, str, str]:
    a, b = half_upgraded_line(net, 3)
    receiver = Receiver()
    connector = Client(b, "acme", lambda prepare: (receiver.answer(prepare), 502)[prepare.amount > 0])
    route("g.acme", connector, a)
    order = {"key": "k", "amount": "50", "timeout_s": 10} | receiver.details("g.acme.bruno")
    within(50, lambda: pay(a, order, 1)["state"] != "pending")
    seen = f"{told(pay(a, order, 0))}; the receiver got {receiver.received()}, and the connector {connector.balance()}"
    return connector.balance() == receiver.received() > 0, "the connector to be paid what it delivered", seen


run(case)
