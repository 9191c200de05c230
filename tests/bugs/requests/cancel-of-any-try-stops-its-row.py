"""A program cancels rows by the keys of their earlier tries, and then sends their next tries without a lookup.

The rows' second tries have been paid, have failed, wait, or were rejected. One row's key leaves no room for a try's number.
In the control it names the latest tries that were not rejected, and sends nothing more.
"""

import signal
from urllib.parse import quote

from frame import run
from operators import Network, need
from staffed import staff, waiting

LONG = "x" * 122


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    juma = b.open_account("juma", "USD")
    b.must("account", "remove", "juma")

    def pay(*rows: str) -> int:
        file = "key,to,amount,asset\n" + "".join(f"{row},{juma},10,USD\n" for row in rows)
        return a.pay_file(file.encode(), "--key", "may", "--retry-failed").code

    def cancel(row: str, latest: int) -> int:
        key = f"may/{row} (try {latest})" if control and latest > 1 else f"may/{row}"
        return a.api("POST", f"/v1/accounts/main/payments/cancel?key={quote(key)}")[0]

    def send(row: str, number: int) -> None:
        line = {"key": f"may/{row} (try {number})", "to": juma, "amount": "10"}
        a.api("POST", "/v1/accounts/main/batches", line)

    pay("paid", "failed", "waits", "rejected", "kept", LONG)
    pay("failed")
    b.must("account", "add", "juma", "USD", "--reopen")
    pay("paid")
    _, ann = staff(a)
    pay("rejected", "kept")
    ann.expect(0, "reject", waiting(a)[0]["id"])
    pay("waits", LONG)
    answers = [cancel("paid", 2), cancel("failed", 2), cancel("waits", 2), cancel("rejected", 1), cancel(LONG, 1)]
    left = len(waiting(a))
    a.stop(signal.SIGKILL)
    a.start()
    a.must("policy", "reset")
    need("a route", lambda: a.quote(b.address, "1"))
    for row in () if control else ("failed", "waits", "rejected"):
        send(row, 3)
    pay("paid", "failed", "waits", "rejected", "kept", LONG)
    seen, expected = (answers, left, b.balance("juma")), ([400, 200, 200, 200, 200], 0, 20)
    return seen == expected, f"expected answers, waiting requests and USD paid of {expected}; saw {seen}"


run(case)
