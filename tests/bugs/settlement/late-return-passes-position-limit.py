"""A maker's withdrawal that comes back after more swaps must not leave it further past its position limit than that sum.

The maker may be long 1,000 USD. It buys 900, withdraws 900 with a mistyped memo to a node that is paused, and is asked to buy
900 more. The node then sends the withdrawal back. The maker must show all of it, and buy no more. With --control the memo is right.
"""

import signal
import time
from decimal import Decimal

from frame import run
from operators import need, within


def case(net, control):
    way = net.corridor("5000 USD", "500000 KES", '{"KES": "0.01"}', position_limits={"USD": "1000", "KES": "5000000"})
    payee = net.node("payee", net.hubs[0], "1 USD")
    need("the first swap", lambda: way.pay("900").complete)
    order = {"key": "out", "amount": "900", "to": payee.key, "memo": "main" if control else "mian"}

    def withdraw():
        return str(way.maker.api("POST", "/v1/capital/USD@york/withdrawals", order))

    payee.process.send_signal(signal.SIGSTOP)
    need("the withdrawal", lambda: "'paid'" in withdraw())
    bought = 1800 if within(20, lambda: way.pay("900", mode="whole").complete) else 900
    need("the second swap", lambda: bought == 1800 or not control, 0)
    payee.process.send_signal(signal.SIGCONT)
    need("the payee to read it", lambda: payee.balance() > 900 or "sent it back" in withdraw())
    time.sleep(1)
    risk = way.maker.get("/v1/prices")["risk"]
    long = next(Decimal(it["long"]) for it in risk["positions"] if it["asset"] == "USD")
    is_buying = way.pay("10").complete
    held = long <= 1000 + (0 if control else 900) and long <= Decimal(risk["bound"]) and is_buying == (long <= 990)
    return held and (control or long > bought - 1), (
        "expected at most the limit and the withdrawal, within the bound that is shown, and no purchase past the limit; "
        f"saw {long} USD, a bound of {risk['bound']}, and {'a' if is_buying else 'no'} further purchase"
    )


run(case)
