"""A read token is taken out of a standby's config, and revoked. Its old config is put back, and the token works again after a takeover.

With --control the token was replaced by another, not taken out. With --reload it was replaced, and is tried at the running standby after the reload;
that form's control does the same at the primary.
"""

import re
import signal
import sys
import time

from frame import run
from operators import need
from pairs import Pair, call

OWN, NEW = "the-standbys-own-0123456789", "the-new-token-0123456789"
RELOAD = "--reload" in sys.argv


def case(net, control):
    pair = Pair(net.node("a", net.hub("york", "USD:2"), "100 USD"))
    primary = pair.primary()
    at = primary if RELOAD and control else 1 - primary
    config = pair.configs[at]

    def write(config, token):
        text = re.sub(r"(?m)^read_token = .*\n", "", config.read_text())
        config.write_text(text.replace("[api]\n", f'[api]\nread_token = "{token}"\n') if token else text)

    def give(token):
        """The last time, the command is refused."""
        for each in pair.configs:
            write(each, token)
        net.run("token", "reset", "--from-config", "--config", pair.configs[primary])
        pair.processes[at].send_signal(signal.SIGHUP)
        time.sleep(1.5)

    status = lambda path="/v1/journal": call(config, "GET", path, OWN)[0]
    give(OWN)
    need("the token", lambda: status() == 200)
    give(NEW if control or RELOAD else None)
    need("the token to be off", lambda: status() != 200)
    give(OWN)
    time.sleep(3)
    if not RELOAD:
        pair.stop(primary)
        need("the takeover", lambda: call(config, "GET", "/ready")[0] == 204, 40)
    seen = status() if RELOAD else status("/v1/peers")
    return seen != 200, f"expected the dropped token to stay off; saw {seen}"


run(case)
