"""A payment that `GET /payments` has reported as `pending` is gone after a restart.

Its receiver is down, and its own request is still waiting. The control asks for it by its key in place of the list.
"""

import threading
from contextlib import suppress

from frame import run
from operators import need


def case(net, control):
    a, b = net.line(2)
    b.stop()
    need("the link to go down", lambda: not a.peers()["b"]["up"])

    def pay():
        with suppress(OSError):
            a.api("POST", "/v1/accounts/main/payments", {"key": "k", "to": b.address, "amount": "10", "timeout_s": 600})

    threading.Thread(target=pay).start()
    shown = lambda: (
        [a.get("/v1/accounts/main/payments/k")] if control else a.get("/v1/accounts/main/payments")["payments"]
    )
    need("it to be reported", lambda: [payment["state"] for payment in shown()] == ["pending"])
    a.restart()
    status, body = a.api("GET", "/v1/accounts/main/payments/k")
    return (
        status == 200,
        f"expected it to go on after the restart; saw {status} {body.get('state') or body['error']['message']}",
    )


run(case)
