"""`backup verify` exits with 0 for a backup whose latest point is three days old, while its hub goes on.

The store has refused writes since then. The hub's clock stands in for the three days. The control's store takes them.
"""

from frame import run
from mock_s3 import Bucket, await_points, backup_of, error
from operators import Clock, Hub, Network, need


def case(net: Network, control: bool) -> tuple[bool, str]:
    bucket, hub = Bucket(net), Hub(net, "york", "init-hub", "york", "--asset=USD:2")
    clock = Clock(hub)
    clock.set_ahead(-3 * 86_400)
    hub.start()
    hub.must(*bucket.command)
    if not control:
        bucket.fault = lambda call: error(403, "QuotaExceeded") if call.method == "PUT" else None
    clock.set_ahead(0)
    net.node("a", hub, "1000 USD")
    if control:
        await_points(hub)
    else:
        need("a failure", lambda: backup_of(hub)["failure"], 30)
    verified = hub.run("backup", "verify")
    return (verified.code == 0) == control, (
        f"expected only a fresh backup to pass; saw exit {verified.code}: {' '.join(verified.out.split())}"
    )


run(case)
