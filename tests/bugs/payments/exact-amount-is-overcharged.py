"""A payment of an exact amount is charged 3% more than it takes, at a price that never moves.

40 payments each deliver about 1,000 KES, which costs under 8 USD, and allow up to 400 USD. The maker's ladder has steps of
1%, and each payment fits in its first. Each charge is held against what that charge buys. The control allows 10 USD.
"""

import time

from frame import run


def case(net, control):
    corridor = net.corridor("1000 USD", "130000 KES", '{"KES": "0.00775"}', depth="400", step_ppm=10000, reprice_ms=20)
    overcharged = []
    for wanted in range(1000, 1040):
        paid = corridor.pay("10" if control else "400", deliver=str(wanted))
        assert paid.complete, paid
        time.sleep(0.25)
        if (buys := corridor.quote(f"{paid.sent:f}")) > wanted + 1:
            overcharged.append(f"{paid.sent} USD, which buys {buys:.2f} KES, for {paid.delivered}")
    kept = corridor.receiver.get("/v1/books")[0]["equity"]
    return (
        not overcharged,
        f"expected each to pay what it takes; saw {len(overcharged)} of 40 overcharged {overcharged[:1]}, and {kept} KES kept by the receiver's node",
    )


run(case)
