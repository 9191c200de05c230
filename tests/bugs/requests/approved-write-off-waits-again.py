"""Under a policy, `payment KEY --abandon --write-off` is approved and carried out. Its repeat must give the result.

In the control there is no policy.
"""

import signal

from frame import run
from operators import Network, await_departure, need
from staffed import Person, staff, waiting


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    tom, ann = (Person(a).hired("tom", "payments,accounts"), None) if control else staff(a, "--move", "100 USD")
    b.process.send_signal(signal.SIGSTOP)
    a.api("POST", "/v1/accounts/main/payments?wait_s=0", {"key": "k", "to": b.address, "amount": "20", "timeout_s": 2})
    await_departure([a, b])
    b.stop()
    codes = []

    def ask() -> None:
        codes.append(tom.run("payment", "k", "--abandon", "--write-off").code)
        for it in waiting(a):
            ann.run("approve", it["id"])

    need("the write-off", lambda: ask() or a.get("/v1/accounts/main/payments/k")["written_off"] == "20.00", 60)
    before = len(codes)
    for _ in range(3):
        ask()
    return 7 not in codes[
        before:
    ], f"expected each repeat to show the written-off payment; their exit codes were {codes[before:]}"


run(case)
