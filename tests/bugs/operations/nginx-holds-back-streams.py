"""With nginx's defaults, events wait in its buffer, and a large batch is cut short once its answer has begun.

The lines are padded, so that the batch does not fit in the buffers of loopback.
"""

import json
import time
from contextlib import suppress
from http.client import HTTPConnection, HTTPException

import nginx
from firm import run
from operators import HOST, Network

LINES = 2500


def case(net: Network) -> tuple[bool, str, str]:
    a, b = net.line(2)
    api = nginx.api_of(a)
    port = nginx.bare(a, "client_max_body_size 32m;")
    headers = {"Authorization": f"Bearer {api['admin_token']}"}

    events, heard = HTTPConnection(HOST, port, timeout=3), False
    events.request("GET", "/v1/accounts/main/events", headers=headers)
    with suppress(TimeoutError), events.getresponse() as stream:
        a.pay(b.address, "1")
        heard = any(line.startswith(b"data:") for line in stream)

    order = {"to": b.address, "amount": "0.10"}
    lines = "".join(json.dumps(order | {"key": str(line)}).ljust(8000) + "\n" for line in range(LINES))
    batch, answered, began = HTTPConnection(HOST, port, timeout=20), set(), time.monotonic()
    batch.request("POST", "/v1/accounts/main/batches", lines, headers)
    with suppress(TimeoutError, HTTPException), batch.getresponse() as outcomes:
        answered.update(json.loads(line)["line"] for line in outcomes)
    seen = f"event heard: {heard}; {len(answered)} outcomes in {time.monotonic() - began:.0f} s"
    return heard and answered == set(range(LINES)), f"the event at once, and {LINES} outcomes", seen


run(case)
