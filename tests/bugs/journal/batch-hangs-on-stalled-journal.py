"""A customer's batch gets no answer at all while the node has no mirror, where a single payment gets 503 after 30 s.

With --control the same order is sent as a single payment.
"""

import http.client
import json
import time
import tomllib

from firm import CONTROL, open_account, run


def case(net):
    a = net.node("a", net.hub("york", "USD:2"), "1000 USD")
    _, token = open_account(a, "amina", "100")
    a.stop_mirrors()
    connection = http.client.HTTPConnection(tomllib.loads(a.config.read_text())["api"]["listen"], timeout=75)
    order = json.dumps({"key": "k", "to": a.address, "amount": "1"}) + "\n"
    began = time.monotonic()
    connection.request(
        "POST",
        f"/v1/accounts/amina/{'payments' if CONTROL else 'batches'}",
        order,
        {"Authorization": f"Bearer {token}"},
    )
    try:
        seen = connection.getresponse().readline().decode().strip()
    except TimeoutError:
        seen = "no outcome"
    return "unavailable" in seen, "`unavailable` after 30 s", f"{seen} after {time.monotonic() - began:.0f} s"


run(case)
