"""`restore` refuses to pass over the latest point until it is told to.

That point's slices are damaged. With --cut the store's listings end before them, which the hub must report too.
"""

import sys

from frame import run
from mock_s3 import Answer, Bucket, Call, await_points, backup_of
from operators import Network, within
from restores import destroy


def case(net: Network, _control: bool) -> tuple[bool, str]:
    bucket, hub = Bucket(net), net.hub("york", "USD:2")
    hub.must(*bucket.command)
    earlier = [name for name in bucket.names("log") if "-" in name.rpartition("/")[2]]
    net.node("a", hub, "1000 USD")
    await_points(hub)

    def cut(call: Call) -> Answer | None:
        rows = "".join(f"<Contents><Key>{name}</Key></Contents>" for name in earlier)
        is_cut = call.method == "LIST" and "/log/" in call.name
        return (200, f"<ListBucketResult>{rows}</ListBucketResult>".encode()) if is_cut else None

    seen = {}
    if "--cut" in sys.argv:
        bucket.fault = cut
        seen["reported"] = within(30, lambda: "stops short" in (backup_of(hub)["failure"] or ""))
    destroy(hub)
    if "--cut" not in sys.argv:
        bucket.objects.update({name: b"rot" for name in bucket.names("log") if name not in earlier})
    hub.must(*bucket.command)
    refusal = hub.run("restore")
    seen["verify fails"] = hub.run("backup", "verify").code != 0
    seen["refused"] = refusal.code != 0 and "--accept-older" in refusal.err
    seen["no acceptance"] = not (hub.folder / "data/restore").exists()
    seen["accepted"] = hub.run("restore", "--accept-older").code == 0
    return all(seen.values()), f"expected all to hold; saw {seen}"


run(case)
