"""A hub's address with no port passes a reload as "in force", and the node loses the hub at its next start.

With --control the address keeps its port.
"""

import signal

from firm import CONTROL, run
from operators import HOST, need, within


def case(net):
    hub = net.hub("york", "USD:2")
    a = net.node("a", hub, "1 USD")
    a.edit_config(f'"{HOST}:{hub.port}"', f'"localhost:{hub.port}"' if CONTROL else '"localhost"')
    a.process.send_signal(signal.SIGHUP)
    need("the reload", lambda: any(word in a.log.read_text() for word in ("[node] are in force", "ERROR")))
    if "ERROR" in a.log.read_text():
        return True, "a refusal or a hub that is reached", "a refusal"
    a.restart()
    hub.must("ledger", "deposit", a.invite, "5", "USD", "--customer", "main")
    credited = within(3, lambda: a.balance() == 6)
    return (
        credited,
        "a refusal or a hub that is reached",
        f"the edit in force, and the next deposit credited: {credited}",
    )


run(case)
