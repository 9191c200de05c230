"""A node lists a second hub under a wrong name. It has no money there, so it may remove it and join it properly.

It then exits with "these books are old", and again at each start. Release 4724764 goes on. With --control the name
was right from the start.
"""

import time

from operators import Network, need, within
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    hub, second = net.hub("york", "USD:2"), net.hub("leeds", "USD:2")
    a = net.node("a", hub, "100 USD")
    name = "leeds" if CONTROL else "leds"
    a.put(f"/v1/hubs/{name}", {"key": second.key, "address": f"127.0.0.1:{second.port}"})
    hub.deposit(a, "1 USD")
    time.sleep(2)
    need("the removal", lambda: a.api("DELETE", f"/v1/hubs/{name}")[0] == 204)
    a.run("join", second.invite)
    if not within(5, lambda: a.process.poll() is not None):
        return a.balance() == 101, "the node to go on", f"a balance of {a.balance()}"
    a.process = net.spawn("node", a.config, a.log, {})
    within(5, lambda: a.process.poll() is not None)
    why = a.log.read_text().splitlines()[-1][:120]
    return False, "the node to go on", f"an exit, and after a restart exit code {a.process.poll()}: {why}"


run(case)
