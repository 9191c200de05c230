"""A maker's withdrawal that its payee sends back works a long position off, though no money has left.

The maker may be long 1,000 USD. It buys 900, withdraws 900 to another node with a mistyped memo, and gets that back.
It must then buy no 900 more, until a withdrawal has stayed away. With --control there is no mistyped withdrawal.
"""

import time

from operators import Network, need, within
from wire import CONTROL, run


def case(net: Network) -> tuple[bool, str, str]:
    way = net.corridor("5000 USD", "500000 KES", '{"KES": "0.01"}', position_limits={"USD": "1000", "KES": "5000000"})
    need("the first swap", lambda: way.pay("900").complete)

    def withdraw(memo: str) -> str:
        order = {"key": memo, "amount": "900", "to": way.sender.key, "memo": memo}
        return str(way.maker.api("POST", "/v1/capital/USD@york/withdrawals", order))

    if not CONTROL:
        need("the withdrawal to come back", lambda: "sent it back" in withdraw("mian"))
    time.sleep(3)
    second = way.pay("900").complete
    reopens = within(20, lambda: "'paid'" in withdraw("main")) and within(20, lambda: way.pay("900").complete)
    seen = f"the second went: {second}; one after a real withdrawal went: {reopens}"
    return not second and reopens, "the second swap to be refused, at a position limit of 1000", seen


run(case)
