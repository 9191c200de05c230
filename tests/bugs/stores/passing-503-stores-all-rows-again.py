"""A store that answers reads with 503 for 30 s makes a node remake all its old rows, and store a second copy for good.

The node is restarted only so that it counts its edition at once, as it does each minute. The control never fails.
"""

import time

from frame import run
from long_history import pay_all, share_on_disk
from mock_s3 import Answer, Bucket, Call, backup_of, error
from operators import Network, need, within
from retained import COUNT


def case(net: Network, control: bool) -> tuple[bool, str]:
    bucket, a = Bucket(net), net.node("a", net.hub("york", "USD:2"), "1000 USD")
    pay_all(a, a.open_account("shop", "USD"), range(COUNT))
    written: list[str] = []
    bucket.fault = lambda call: written.append(call.name) if call.method == "PUT" else None
    a.must(*bucket.command)
    a.must("backup", "retain", "0")
    need("old rows to leave", lambda: share_on_disk(a.folder / "data/history/rows") < 0.9, 120)
    need("a count", lambda: backup_of(a)["stock"], 60)
    edition = [name for name in written if "/index/" in name and not name.endswith("/last")][-1]
    began: list[float] = []

    def throttle(call: Call) -> Answer | None:
        if (call.method, call.name) == ("GET", edition):
            began.append(time.monotonic())
        is_throttled = not control and began and time.monotonic() < began[0] + 30
        return error(503, "SlowDown") if is_throttled and call.method == "GET" else None

    def stored() -> int:
        return sum(len(bucket.objects[name]) for name in bucket.names("rows")) >> 20

    before, bucket.fault = stored(), throttle
    a.restart()
    need("the next count", lambda: began, 120)
    has_grown = within(65, lambda: stored() > 1.9 * before)
    return not has_grown, (
        f"expected a sound store to keep its {before} MiB of rows; saw {stored()} MiB, with "
        f"{backup_of(a)['objects_lost']} objects lost, and the problems {a.get('/v1/status')['problems']}"
    )


run(case)
