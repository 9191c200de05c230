"""A node that was restored with `accept_loss` exits, then and at every start, when it joins again a hub at which it has no money.

It had joined that hub after the snapshot, and never used it. The operator follows the guide: one start with `accept_loss`
while all hubs are up, then the setting is removed and the node restarted. The join was lost with the books, so it is made again.
With --control the hub had not been joined before the restore.
"""

import signal
import time

from operators import Network, within
from restores import restore, save, start_accepting_loss
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    hub, second = net.hub("york", "USD:2"), net.hub("leeds", "USD:2")
    a = net.node("a", hub, "100 USD")
    save(a, "snapshot")
    a.start()
    if not CONTROL:
        a.must("join", second.invite)
    for number in range(4):
        a.api("POST", "/v1/accounts/main/credits", {"key": f"k{number}", "amount": "1"})
        time.sleep(0.6)
    restore(a, "snapshot")
    start_accepting_loss(a)
    time.sleep(3)
    a.stop(signal.SIGTERM)
    a.start()
    a.run("join", second.invite)
    if not within(5, lambda: a.process.poll() is not None):
        return True, "the node to go on", f"a balance of {a.balance()}"
    a.process = net.spawn("node", a.config, a.log, {})
    within(5, lambda: a.process.poll() is not None)
    why = a.log.read_text().splitlines()[-1][:120]
    return False, "the node to go on", f"an exit, and after a restart exit code {a.process.poll()}: {why}"


run(case)
