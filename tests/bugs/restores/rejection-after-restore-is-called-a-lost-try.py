"""After a finished restore, a new payment waits for approval and is rejected. In the control there was no restore."""

from approvers import require_approval, waiting
from frame import run
from operators import Network, need
from restores import restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    a.must("backup", "set", net.folder / "store")
    if not control:
        restore_site(a)
        need("the finish", lambda: a.run("restore", "--finish").code == 0)
        a.must("restore", "--all-repeated")
    need("a payment", lambda: a.pay(b.address, "1").complete)
    token = require_approval(a)
    order = {"key": "new", "to": b.address, "amount": "5"}
    a.api("POST", "/v1/accounts/main/payments", order)
    a.must("reject", waiting(a), "--token", token)
    status, body = a.api("POST", "/v1/accounts/main/payments", order)
    said = body.get("error") or body["failure"]
    return "rejection" in said, f"expected 403 with `rejection`; saw {status} {said}"


run(case)
