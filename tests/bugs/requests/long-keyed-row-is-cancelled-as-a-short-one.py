"""Two rows have long keys. One is taken back eleven times, and so passes the try whose number has another digit.
The other fails, is cancelled while its second try waits, and must stay unpaid.

The control's keys are short.
"""

from frame import run
from operators import Network, need
from staffed import staff, waiting


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    gone = b.open_account("gone", "USD")
    b.must("account", "remove", "gone")
    _, ann = staff(a)
    waited, failed = (letter * (20 if control else 122) for letter in "xy")

    def pay(row: str, to: str) -> int:
        return a.pay_file(f"key,to,amount,asset\n{row},{to},5,USD\n".encode(), "--key", "may", "--retry-failed").code

    def cancel(row: str) -> str:
        return a.must("payment", f"may/{row}", "--cancel").last_line.split(":")[0]

    rounds = {(pay(waited, b.address), cancel(waited)) for _ in range(11)}
    pay(failed, gone)
    ann.expect(0, "approve", *(it["id"] for it in waiting(a)))
    need("the row to fail", lambda: "failed" in a.run("payment", f"may/{failed}", "--json").out)
    stopped = pay(failed, b.address), cancel(failed)
    pay(failed, b.address)
    is_marked = a.run("payment", f"may/{failed}", "--json").json().get("cancelled")
    expected, seen = ({(7, "Taken back")}, (7, "Stopped"), [], True), (rounds, stopped, waiting(a), is_marked)
    return seen == expected, f"expected {expected}; saw {seen}"


run(case)
