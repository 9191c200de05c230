"""A payment is told `complete`, and its customer is charged, though nothing has arrived and nobody has fulfilled it.

The line is a, b, c. b passes on only bundles of nothing, never answers the one with money, and captures its whole hold.
a's operator then removes b, as the manual advises, which ends the overdue flight. By then c has said that it took nothing.
With --write-off the operator writes off b's loss first. With --control b captures nothing.
"""

import sys
import time

from firm import must, open_account
from neighbour import CAPTURE, lane, on_prepare, take_over
from operators import Network, need, within
from wire import CONTROL, run, told


def case(net: Network) -> tuple[bool, str, str]:
    a, b, c = net.line(3)
    open_account(a, "honest", "100")
    shop, _ = open_account(c, "shop")
    member, near, far = take_over(net, b, a, c)
    on_prepare(near, lambda bundle: bundle.value or far.send(bundle.onward(far)))
    net.repeat(0.01, lambda: far.answers.qsize() and near.send(far.answers.get()))
    need("the link", lambda: a.peers()["b"]["up"] and a.quote(shop, "100"))

    def payment() -> dict[str, str]:
        return a.get("/v1/accounts/honest/payments/k")

    order = {"key": "k", "to": shop, "amount": "100", "timeout_s": 2}
    must(a, "POST", "/v1/accounts/honest/payments?wait_s=0", order)
    need("the receiver's word", lambda: payment()["state"] == "abandoned")
    if not CONTROL:
        member.order(CAPTURE, a, 1000)
        need("the loss", lambda: lane(a, "b")["loss"] == 1000)
    if "--write-off" in sys.argv and not CONTROL:
        a.must("peer", "write-off", "b", "1000", "USD")
    a.must("peer", "remove", "b")
    within(10, lambda: payment()["state"] != "abandoned")
    a.restart()
    time.sleep(1)
    arrived, balance, held = c.balance("shop"), a.balance("honest"), a.balance("honest", field="unanswered")
    return (
        (payment()["state"], arrived, balance, held) == ("failed", 0, 100, 0 if CONTROL else 100)
        and a.balance("honest", field="reserved") == held,
        "the payment fails, and its amount is the customer's until the operator charges it",
        f"it is {told(payment())}; the receiver has {arrived}; the customer has {balance}, of which {held} is unanswered",
    )


run(case)
