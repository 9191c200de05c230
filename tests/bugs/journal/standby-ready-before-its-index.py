"""A standby says that a takeover is possible while it is still building its index of history.

It is upgraded from the previous release with its index marked as version 1, so it builds that again.
`status` says "possible" after a quarter of a second,
so the guide's handover, or a crash, leaves the node down until the index is whole: about 10 s for each million payments.
With --deleted there is no upgrade, and `history/` is deleted. With --control the operator waits 20 s more.
"""

import json
import shutil
import signal
import subprocess
import sys
import time
import tomllib

from operators import need, network
from pairs import Pair, call, run
from programs import PREVIOUS_RELEASE

PAYMENTS, AT_ONCE = 500_000, 10_000


def main(control: bool) -> bool:
    with network() as net:
        new = net.binary
        if "--deleted" not in sys.argv:
            net.binary = PREVIOUS_RELEASE
        a = net.node("a", net.hub("york", "USD:2"), "100000 USD")
        to = a.open_account("shop", "USD")
        pair = Pair(a)
        first = pair.primary()
        other, api = 1 - first, tomllib.loads(pair.configs[first].read_text())["api"]
        url, token = f"http://{api['listen']}/v1/accounts/main/batches", f"Authorization: Bearer {api['admin_token']}"
        for start in range(0, PAYMENTS, AT_ONCE):
            orders = [json.dumps({"key": str(n), "to": to, "amount": "0.01"}) for n in range(start, start + AT_ONCE)]
            (file := net.folder / "batch").write_text("\n".join(orders))
            subprocess.run(["curl", "-sf", "-X", "POST", "-T", file, "-H", token, url], capture_output=True, check=True)
        time.sleep(3)
        pair.await_standby()

        pair.stop(other, signal.SIGTERM)
        need("the standby to be missed", lambda: not pair.journal()["standby"]["can_take_over"])
        manifest = pair.configs[other].parent / "data" / "history" / "manifest"
        if "--deleted" in sys.argv:
            shutil.rmtree(manifest.parent)
        else:
            # The releases that wrote version 1 cannot stand by for one that this release talks to.
            manifest.write_bytes(b"\1" + manifest.read_bytes()[1:])
        net.binary = new
        pair.start(other)
        pair.await_standby()
        time.sleep(20 if control else 1)
        began = time.monotonic()
        pair.stop(first)
        need("the takeover", lambda: call(pair.configs[other], "GET", "/ready")[0] == 204, 120)
        outage = time.monotonic() - began
        print(f"expected a takeover that was called possible to take under 1.5 s: {outage:.1f} s")
        return outage > 1.5


run(main)
