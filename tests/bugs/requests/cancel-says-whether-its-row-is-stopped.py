"""A program cancels three rows through the API. One has only waited, one has failed and waits again, and one is a
remittance whose receiver is away. Only the rows that it is told are `cancelled` must be stopped, also after a crash.

In the control it does not crash.
"""

import signal

from frame import run
from operators import Network, need
from releases import open_bureau
from staffed import staff, waiting


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    gone, bureau = b.open_account("gone", "USD"), open_bureau(b)
    b.must("account", "remove", "gone")

    def pay(row: str, to: str = bureau) -> int:
        file = f"key,to,amount,asset,payee_name\n{row},{to},5,USD,{row}\n"
        return a.pay_file(file.encode(), "--key", "may", "--atomic", "--retry-failed").code

    def cancel(row: str) -> tuple[int, bool]:
        status, payment = a.api("POST", f"/v1/accounts/main/payments/cancel?key=may/{row}&wait_s=1")
        return status, payment.get("cancelled", False)

    def records() -> int:
        return len(a.get("/v1/accounts/main/history")["entries"])

    need("two rows to end", lambda: (pay("failed", gone), pay("sent")) == (3, 0), 0)
    a.must("payment", "may/sent", "--refresh")
    id, before = a.get("/v1/accounts/main/payments?key=may/sent")["id"], records()
    b.stop()
    answers = [cancel("sent"), cancel("sent")]
    is_quiet = records() == before
    if not control:
        a.stop(signal.SIGKILL)
        a.start()
    b.start()
    need("a route", lambda: a.quote(b.address, "1"))
    b.must("remittance", "return", id, "--account", "bureau", "--reason", "not collected")
    need("the money", lambda: a.get("/v1/accounts/main/payments?key=may/sent")["outcome"] == "back", 60)
    staff(a)
    need("two rows to wait", lambda: (pay("failed"), pay("waited")) == (7, 7), 0)
    answers += [cancel("failed"), cancel("waited")]
    seen = answers, is_quiet, [pay(row) for row in ("sent", "failed", "waited")], len(waiting(a))
    expected = [(202, True), (202, True), (200, True), (200, False)], True, [3, 3, 7], 1
    return seen == expected, f"expected answers, no new entry, exits and requests of {expected}; saw {seen}"


run(case)
