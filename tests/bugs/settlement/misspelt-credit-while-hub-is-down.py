"""After a restart while its hub is down, a node credits an asset that the hub does not keep, and its payout never ends.

With --control the hub is up, and the credit is refused.
"""

import sys

from operators import SetupError, network, within

try:
    with network() as net:
        a, b = net.line(2)
        if "--control" not in sys.argv:
            net.main_hub.stop()
            a.restart()
        status, _ = a.api("POST", "/v1/accounts/main/credits", {"key": "cash", "amount": "50", "method": "UDS@york"})
        if status >= 300:
            print(f"expected: refused; seen: {status}")
            sys.exit(0)
        order = {"key": "out", "amount": "50", "method": "UDS@york"}
        a.api("POST", "/v1/accounts/main/withdrawals", order)
        net.main_hub.start()
        within(30, lambda: a.api("POST", "/v1/accounts/main/withdrawals", order)[1]["state"] != "pending")
        payout, undo = (
            a.api("POST", "/v1/accounts/main/withdrawals", order)[1],
            a.api("POST", "/v1/accounts/main/credits/cash/reversal"),
        )
        print(
            f"expected: refused; seen: {status}, and 30 s after the hub was back its payout is {payout['state']} ({payout['waits_for']}), a reversal gets {undo[0]}"
        )
        sys.exit(1)
except SetupError as error:
    print(f"set-up failed: {error}")
    sys.exit(2)
