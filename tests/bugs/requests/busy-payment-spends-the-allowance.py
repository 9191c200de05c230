"""While the hub is down, a clerk's payment gets 429 `busy`, and is repeated under its key as the API says.
In the control the hub stays up.
"""

import time
from decimal import Decimal

from frame import run
from operators import Network, SetupError
from staffed import staff


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2, hold="100 USD")
    tom, _ = staff(a, "--move", "1000 USD")
    order = {"key": "rent", "to": b.address, "amount": "300", "mode": "auto"}
    ask = lambda: tom.api("POST", "/v1/accounts/main/payments", order)
    before, seen = a.balance(), []
    if not control:
        net.main_hub.stop()
        time.sleep(4)
        seen = [ask()[0] for _ in range(3)]
        if seen[0] != 429:
            raise SetupError(f"expected busy, and saw {seen}")
        net.main_hub.start()
        time.sleep(3)
    left, moved = Decimal(str(next(iter(a.get("/v1/approvals")["left"]["moves"].values())))), before - a.balance()
    status, answer = ask()
    return left == 1000 and status == 200, (
        f"expected an allowance of 1000 and then a payment; saw {left} left after answers {seen} that moved {moved}, "
        f"and then {status} {answer.get('state') or answer['error']['code']}"
    )


run(case)
