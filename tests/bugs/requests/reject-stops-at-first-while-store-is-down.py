"""While the store is down, `reject A B` says "it is in force" at every run, and never rejects B."""

from frame import run
from mock_s3 import Bucket, error


def approver(node, name):
    made = node.net.must("token", "new", "--json").json()
    node.must("token", "add", name, "--role", "approver", "--hash", made["hash"])
    return made["token"]


def case(net, control):
    a, b = net.line(2)
    bucket = Bucket(net)
    a.must(*bucket.command)
    ann, ben = approver(a, "ann"), approver(a, "ben")
    a.must("policy", "set", "--move", "1 USD")
    for key in ("one", "two"):
        a.run("pay", b.address, "50", "USD", "--key", key)
    ids = [it["id"] for it in a.must("approvals", "--json").json()]
    if not control:
        bucket.fault = lambda _: error(403, "AccessDenied")
    for _ in range(3):
        rejected = a.run("reject", *ids, "--token", ann)
    for waiting in a.must("approvals", "--json").json():
        a.run("approve", waiting["id"], "--token", ben)
    a.run("pay", b.address, "50", "USD", "--key", "two")
    paid = 10000 - a.balance()
    return paid == 0, f"expected both rejected; saw exit {rejected.code} ({rejected.last_line}), and then {paid} paid"


run(case)
