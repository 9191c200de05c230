"""An invoice that is voided while screening holds its only part raises `invoice_closed` again at the decision.

After a return it stays `closed`, which means that it keeps a part, though it has received nothing.
--control decides first, and voids afterwards.
"""

import json
import socket
import tomllib

from firm import CONTROL, must, open_account, pay, run
from operators import HOST, Network, Node, need


def invoice_events(node: Node) -> list[str]:
    api = tomllib.loads(node.config.read_text())["api"]
    request = f"GET /v1/events?after=start HTTP/1.0\r\nAuthorization: Bearer {api['admin_token']}\r\n\r\n"
    text = b""
    with socket.create_connection((HOST, int(api["listen"].split(":")[1])), 1) as line:
        line.sendall(request.encode())
        try:
            while chunk := line.recv(65536):
                text += chunk
        except TimeoutError:
            pass
    events = [json.loads(line[6:]) for line in text.decode().splitlines() if line.startswith("data: ")]
    return [event["type"] for event in events if event["type"].startswith("invoice")]


def case(net: Network) -> tuple[bool, str, str]:
    a, b = net.line(2)
    a.edit_config("[api]\n", "[api]\nprivate_pointers = true\n")
    a.restart()
    need("a route", lambda: a.quote(b.address, "1"))
    open_account(b, "shop", interledger={"spsp": True})
    shop = "/v1/accounts/shop"
    must(b, "PUT", f"{shop}/screening", {"screened": True})
    invoice = must(b, "POST", f"{shop}/invoices", {"key": "order", "amount": "100"})
    pay(a, "main", "part", invoice["url"], "40", mode="auto", deliver="30")
    need("a whole review", lambda: [it for it in b.get("/v1/reviews")["reviews"] if not it["is_arriving"]])
    (review,) = b.get("/v1/reviews")["reviews"]
    steps = [f"{shop}/invoices/{invoice['id']}/void", f"{shop}/reviews/{review['id']}/return?to={a.address}"]
    for step in reversed(steps) if CONTROL else steps:
        must(b, "POST", step)
    end, events = b.get(f"{shop}/invoices/{invoice['id']}"), invoice_events(b)
    return (
        end["state"] == "void" and events.count("invoice_closed") <= 1,
        "`void`, since it keeps nothing, and no event twice",
        f"`{end['state']}` with {end['received']} received, and the events {events}",
    )


run(case)
