"""An exact payment to a STREAM receiver or an invoice's URL begins though the makers have no room for it, and ends in part.

The only maker may sell 500 EUR, and a bill is for 900. With --control the payer states a minimum in place of `deliver`,
and with --mesh it pays the Tallow address. Both fail with nothing sent.
"""

import sys

from frame import run
from operators import Network


def case(net: Network, control: bool) -> tuple[bool, str]:
    c = net.corridor("1000 USD", "1000 EUR", '{"EUR": "1.000"}', position_limits={"USD": "500", "EUR": "500"})
    details = c.receiver.api("POST", "/v1/accounts/main/spsp")[1]
    to, secret = details["destination_account"], {"shared_secret": details["shared_secret"]}
    if "--mesh" in sys.argv:
        to, secret = c.receiver.address, {}
    outcome = c.sender.pay(to, "950", 5, mode="auto", **secret, **{"minimum" if control else "deliver": "900"})
    return outcome.state in ("failed", "refused"), str(outcome)


run(case)
