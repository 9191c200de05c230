"""A weekly remittance of 100 is collected a week after it was sent. The next one, with `repeat_check` as the console
sends it, follows at once. In the control the first was collected on the day that it was sent.
"""

from firm import must
from frame import run
from operators import Clock, Network, need
from releases import PAYMENTS, open_bureau


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    clocks = [Clock(a), Clock(b)]
    a.restart()
    b.restart()
    order = {"to": open_bureau(b), "amount": "100", "mode": "atomic", "payee": {"name": "Bruno Otieno"}}
    id = must(a, "POST", PAYMENTS, order | {"key": "week-1"})["id"]

    def hear(state: str) -> None:
        need(state, lambda: a.get(f"{PAYMENTS}/week-1").get("status", {}).get("state") == state)

    def collect() -> None:
        b.must("remittance", "take", id, "--account", "bureau", "--key", "counter-1")
        b.must("remittance", "paid-out", id, "--account", "bureau", "--reference", "slip")
        hear("paid_out")

    hear("waiting")
    if control:
        collect()
    for clock in clocks:
        clock.set_ahead(7 * 24 * 3600)
    if not control:
        collect()
    status, answer = a.api("POST", PAYMENTS, order | {"key": "week-2", "repeat_check": {}})
    return status == 200, f"expected 200; saw {status} {answer.get('error') or answer['state']}"


run(case)
