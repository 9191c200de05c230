"""`retire-hub` silently lifts the capital, so once the hub is back the peers are prepaid far beyond it.

Node a has a capital of 500 at york. york is down and is retired, comes back, and is joined again. a opens its lane
again, as the guide says. With --control york is not retired, and the lane is closed by hand.
"""

import sys
import time
from decimal import Decimal

from operators import SetupError, link, need, network


def main() -> int:
    with network() as net:
        lima, york = net.hub("lima", "USD:2"), net.hub("york", "USD:2")
        a, b = net.node("a", lima, "1 USD"), net.node("b", york, "9000 USD")
        a.must("join", york.invite)
        york.deposit(a, "9000 USD")
        a.must("capital", "USD@york", "--set", "500")
        link(a, b, "3000 USD@york")
        york.stop()
        need("york to be seen down", lambda: "hub york is down" in a.get("/v1/status")["problems"])
        command = ("peer", "close", "b", "USD@york") if "--control" in sys.argv else ("retire-hub", "york")
        print(a.must(*command).out.strip())
        york.start()
        a.must("join", york.invite)
        time.sleep(16)
        a.must("peer", "limits", "b", "USD@york", "--hold", "3000")
        a.pay(b.address, "1", 10, **{"from": "USD@york"})
        time.sleep(12)
        exposure = Decimal(a.lane(b)["exposure"])
        print(
            f"expected at most 500 prepaid; it is {exposure}, and the capitals are {a.get('/v1/settings')['capital']}"
        )
        return 0 if exposure <= 500 else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except SetupError as error:
        print(f"set-up failed: {error}")
        sys.exit(2)
