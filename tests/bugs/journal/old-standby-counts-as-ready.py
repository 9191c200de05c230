"""In a rolling upgrade, the new primary says that a takeover is possible by a standby that cannot read its journal.

The standby is upgraded from the previous release first, as the guide says. The old primary hands over before its machine has
the new binary, and comes back as a standby on the old program. `status` names no problem. When the
new primary dies, that standby exits and nothing serves. With --hub it is a hub. With --control it is upgraded too.
"""

import signal
import sys
import time

from operators import need, network, within
from pairs import Pair, run
from programs import PREVIOUS_RELEASE


def main(control: bool) -> bool:
    with network() as net:
        new = net.binary
        net.binary = PREVIOUS_RELEASE
        hub = net.hub("york", "USD:2")
        a = net.node("a", hub, "100 USD")
        pair = Pair(hub if "--hub" in sys.argv else a)
        first = pair.primary()
        other = 1 - first
        net.binary = new
        owner, configs = pair.owner, sorted(pair.owner.folder.glob("mirror-*/tallow.toml"))
        for number, config in enumerate(configs):
            owner.mirrors[number].terminate()
            owner.mirrors[number].wait()
            owner.mirrors[number] = net.spawn("mirror", config, net.folder / "mirrors.log", {})
            time.sleep(2)
        pair.stop(other, signal.SIGTERM)
        pair.start(other)
        time.sleep(2)
        pair.await_standby()

        owner.must("handover")
        need("the takeover", lambda: pair.primary() == other)
        if control:
            pair.stop(first)
            pair.start(first)
        time.sleep(10)
        is_promised = pair.journal()["standby"]["can_take_over"]
        pair.stop(other)
        has_taken_over = within(8, lambda: pair.primary() == first)
        print(
            f"a takeover was called possible: {is_promised}. It happened: {has_taken_over}. Exit {pair.processes[first].poll()}"
        )
        return is_promised and not has_taken_over


run(main)
