"""`tallow payout` exits 3, "no money moved", for a payout that is debited and then paid, if its token is replaced meanwhile.

The hub is down for a moment, so the command waits. The customer's token is rotated, as rotating-keys.md says.
With --control the token stays.
"""

import subprocess
import time
import tomllib

from firm import CONTROL, open_account, run
from operators import need


def case(net):
    hub = net.hub("york", "USD:2")
    a, b = net.node("a", hub, "1 USD"), net.node("b", hub, "1 USD")
    _, token = open_account(a, "carol")
    hub.must("ledger", "deposit", a.invite, "200", "USD", "--customer", "carol")
    url = "http://" + tomllib.loads(a.config.read_text())["api"]["listen"]
    hub.stop()
    order = ["payout", b.key, "50", "USD", "--memo", "main", "--account", "carol", "--api", url, "--token", token]
    command = subprocess.Popen(
        [net.binary, *order], env=net.environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )
    net.cleanup.callback(command.kill)
    need("the payout to be debited", lambda: a.balance("carol") == 150)
    if not CONTROL:
        a.must("account", "token", "carol")
    time.sleep(1)
    hub.start()
    print(command.communicate()[0].strip())
    need("the payout to arrive", lambda: b.balance() == 51)
    return (
        command.returncode in (0, 4),
        "exit 0 or 4 for a payout that arrives",
        f"exit {command.returncode}, and 50 arrived",
    )


run(case)
