"""After an asset is added as the guide says, a hub's `status` promises a takeover, but the standby exits instead.

Both configs get the asset, and the hub is restarted. The standby keeps the assets that it started with, and does not look
at the journal again until the primary is lost. With --control the standby is restarted too.
"""

import signal

from operators import SetupError, need, network, within
from pairs import Pair, run


def main(control):
    with network() as net:
        hub = net.hub("york", "USD:2")
        a = net.node("a", hub, "100 USD")
        pair = Pair(hub)
        pair.edit_both(lambda text: text + "UGX = 0\n")
        if control:
            pair.stop(1, signal.SIGTERM)
            pair.start(1)
        # Or it would take over whenever the machine makes this restart slow.
        pair.processes[1].send_signal(signal.SIGSTOP)
        pair.stop(0, signal.SIGTERM)
        pair.start(0)
        need("the hub to serve again", lambda: hub.run("status").code == 0)
        pair.processes[1].send_signal(signal.SIGCONT)
        pair.await_standby()
        if pair.primary() != 0:
            raise SetupError("the standby took over during the restart")
        hub.must("ledger", "deposit", a.invite, "150000", "UGX")
        within(5, lambda: False)
        said = hub.must("status").out.splitlines()[-1]
        pair.stop(0)
        code = hub.run("status").code
        print(
            f"status said {said!r}; expected the standby to serve; `status` exits {code}, the standby's exit code is {pair.processes[1].poll()}: {pair.logs[1].read_text().splitlines()[-1][-130:]}"
        )
        return code != 0


run(main)
