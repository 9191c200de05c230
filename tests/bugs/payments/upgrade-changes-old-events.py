"""A node of 7ee4699c finishes a payment, and is upgraded. The same event, read again, must be unchanged.

The control runs this release from the start, and restarts it.
"""

import http.client
import json
import tomllib

from frame import run
from operators import Network, Node, need
from releases import on_released, upgrade


def finished(node: Node) -> dict:
    api = tomllib.loads(node.config.read_text())["api"]
    connection = http.client.HTTPConnection(api["listen"], timeout=10)
    connection.request("GET", "/v1/events?after=start", headers={"Authorization": f"Bearer {api['admin_token']}"})
    events = (json.loads(line[5:]) for line in connection.getresponse() if line.startswith(b"data:"))
    return next(it for it in events if it["type"] == "payment_finished")


def case(net: Network, control: bool) -> tuple[bool, str]:
    with on_released(net, control):
        a, b = net.line(2)
    need("a payment", lambda: a.pay(b.address, "20").complete)
    before = finished(a)
    upgrade(a)
    need("the start", a.ready, 60)
    after = finished(a)
    gained = {name: value for name, value in after["data"].items() if name not in before["data"]}
    return (
        before == after,
        f"expected the event {before['id']} unchanged; read again as {after['id']}, it has gained {gained}",
    )


run(case)
