"""A connector sends a packet of 40 with a Callback-Url, and its server answers the first callback with 429.

In the control that answer is 503.
"""

import uuid

from frame import run
from operators import Network, need, within
from outside import serve
from wire import Client, fulfill, outcome, plain


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    need("a payment", lambda: a.pay(b.address, "1").complete, 60)
    posts = []

    def answer(_, body):
        posts.append(outcome(body))
        return (200 if posts[1:] else 503 if control else 429), b""

    url = serve(net, answer)
    shop = Client(b, "shop", lambda it: fulfill(it.data))
    acme = Client(a, "acme", balance="100", interledger={"url": url, "token": "outgoing"})
    acme.post(plain(shop.address, "40").encode(), **{"Request-Id": str(uuid.uuid4()), "Callback-Url": url})
    need("the first callback", lambda: posts[:1] == ["Fulfill"])
    return (
        within(32, lambda: posts[1:]),
        f"expected the Fulfill to be posted again; saw {len(posts)} post(s), and {acme.balance()} left of 100",
    )


run(case)
