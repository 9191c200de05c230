"""Under a hub's policy, one clerk's `ledger fail` waits for approval. Another lists what is to be paid at the bank.

In the control the allowance covers it, so nothing waits.
"""

from frame import run
from operators import Network, need


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    a = net.maker("a", hub, "5000 USD")
    need("the withdrawal", lambda: a.run("withdraw", "1200", "USD", "--key", "w").code == 0)
    ann = net.must("token", "new", "--json").json()
    hub.must("ledger", "token", "add", "ann", "--role", "approver", "--hash", ann["hash"])
    hub.must("ledger", "policy", "set", "--credit", "5000 USD" if control else "500 USD")

    def views() -> list[str]:
        return [hub.must("ledger", "withdrawals", *more).out for more in ([], ["--json"], ["1"])]

    before = views()
    asked = hub.run("ledger", "fail", "1", "--reason", "the bank account is closed")
    need("the request", lambda: asked.code == (0 if control else 7), 0)
    after = views()
    if not control:
        net.must("ledger", "approve", asked.last_line.split()[-1], "--hub", hub.invite, "--token", ann["token"])
    end = hub.must("ledger", "withdrawals", "1", "--json").json()["state"]
    row = after[0].strip().splitlines()[-1]
    return before != after, f"expected a mark or no row; saw {row!r}, and it then ended {end}"


run(case)
