"""A batch has a line that is too long between good ones, and the line does not arrive in one read.

In the control the line is bad in another way.
"""

import http.client
import json
import socket
import time

from customer import Customer
from frame import run
from operators import HOST, Network


def case(net: Network, control: bool) -> tuple[bool, str]:
    a = net.node("a", net.hub("york", "USD:2"), "1000 USD")
    amina = Customer(a, "amina", "100 USD")
    orders = [{"key": f"k{line}", "to": a.address, "amount": "1"} for line in range(5)]
    orders[1]["memo"] = "x" * (300 if control else 10_000)
    body = "".join(f"{json.dumps(order)}\n" for order in orders).encode()
    with socket.create_connection((HOST, amina.port), 60) as line:
        line.sendall(amina.head("POST", "/batches", f"Content-Length: {len(body)}\r\n") + body[:9000])
        time.sleep(1)
        line.sendall(body[9000:])
        response = http.client.HTTPResponse(line)
        response.begin()
        answered = sorted(json.loads(it)["line"] for it in response.read().splitlines())
    return answered == [0, 1, 2, 3, 4], f"expected an outcome for each of 5 lines; saw {response.status} and {answered}"


run(case)
