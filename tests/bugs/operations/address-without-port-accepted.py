"""A hub's address with no port is put in force, and the node loses the hub at its next start.

With --control the address keeps its port.
"""

from firm import CONTROL, run
from operators import HOST, within


def case(net):
    hub = net.hub("york", "USD:2")
    a = net.node("a", hub, "1 USD")
    address = f'"localhost:{hub.port}"' if CONTROL else '"localhost"'
    if a.try_settings(lambda text: text.replace(f'"{HOST}:{hub.port}"', address)).code == 3:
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
