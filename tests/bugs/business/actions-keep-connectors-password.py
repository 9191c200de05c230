"""A connector's password in its URL is refused, but is kept for good in the actions, where the read-only token sees it.

--control gives the secret as `interledger.token`.
"""

import json

from firm import CONTROL, call, must, run

SECRET = "hunter2-hunter2-hunter2"


def case(net):
    a, _ = net.line(2)
    reader = must(a, "PUT", "/v1/tokens/auditor", {"read_only": True})["token"]
    link = (
        {"url": "http://127.0.0.1:25999/ilp", "token": SECRET}
        if CONTROL
        else {"url": f"http://tallow:{SECRET}@127.0.0.1:25999/ilp"}
    )
    status, _ = call(a, "PUT", "/v1/accounts/acme", {"method": "USD@york", "interledger": link})
    latest = must(a, "GET", "/v1/actions?limit=1", token=reader)["entries"]
    return (
        SECRET not in json.dumps(latest),
        "no secret in the record",
        f"{status}, recorded as {latest[0]['action']['body']}",
    )


run(case)
