"""A standby's old config is put back by a slip, and the operator undoes that. A takeover then revokes the good token at both instances.

The standby had a token of its own, and both instances were rotated to one new token. With --control the old config is not put back.
"""

import signal
import time
import tomllib

from frame import run
from operators import need
from pairs import Pair, call

NEW, OWN = "the-new-token-0123456789", "the-standbys-own-0123456789"


def case(net, control):
    pair = Pair(net.node("a", net.hub("york", "USD:2"), "100 USD"))
    primary = pair.primary()
    standby = 1 - primary

    def give(index, token):
        text = pair.configs[index].read_text()
        pair.configs[index].write_text(text.replace(tomllib.loads(text)["api"]["admin_token"], token))
        pair.processes[index].send_signal(signal.SIGHUP)
        time.sleep(1.5)

    give(standby, OWN)
    give(standby, NEW)
    give(primary, NEW)
    net.must("token", "reset", "--from-config", "--config", pair.configs[primary])
    if not control:
        give(standby, OWN)
        give(standby, NEW)
    before = [call(it, "GET", "/v1/journal", NEW)[0] for it in pair.configs]
    pair.stop(primary)
    need("the takeover", lambda: call(pair.configs[standby], "GET", "/ready")[0] == 204, 40)
    pair.start(primary)
    time.sleep(4)
    after = [call(it, "GET", "/v1/journal", NEW)[0] for it in pair.configs]
    return after == [
        200,
        200,
    ], f"expected the new token to work; saw {before} at the two instances, and {after} after a takeover"


run(case)
