"""Setting the band of EUR ends the standing warning of USD, which then comes again under a new key.

A treasurer whose first deposit is still with the bank makes a second. The control leaves the band of EUR alone.
"""

import time

from frame import run
from operators import link, need


def case(net, control):
    hub = net.hub("york", "USD:2", "EUR:2")
    a, b = net.node("a", hub, "10000 USD", "5000 EUR"), net.node("b", hub, "10000 USD")
    link(a, b, "1000 USD")
    asked = {}

    def hear(body):
        asked.update(
            {it["data"]["key"]: it["data"]["amount"] for it in body["events"] if it["type"] == "rebalance_due"}
        )
        return 200

    a.add_settings(f'[webhooks.treasurer]\nurl = "{net.serve(hear)}"\nsecret = "0123456789abcdef0123"')
    a.must("treasury", "set", "USD", "--min", "9990", "--max", "20000")
    a.must("pay", b.address, "50", "USD")
    need("the warning", lambda: asked)
    b.must("pay", a.address, "50", "USD")
    time.sleep(2)
    if not control:
        a.must("treasury", "set", "EUR@york", "--min", "1000", "--max", "9000")
    time.sleep(2)
    a.must("pay", b.address, "50", "USD")
    time.sleep(4)
    return len(asked) == 1, f"expected one deposit to be asked for; saw {asked}"


run(case)
