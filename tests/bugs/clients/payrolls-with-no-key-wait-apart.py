"""Two payrolls with no `--key` wait for approval. One is run again in another order, and the node restarts.
The approver approves that one, and rejects the other, whose retry waits as one again.

In the control each has a `--key`.
"""

from frame import run
from operators import Network, need
from staffed import staff, waiting


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    shop = b.open_account("shop", "USD")
    _, ann = staff(a)

    def pay(name: str, amounts: list[int], *options: str) -> int:
        rows = "".join(f"{name}-row{amount},{shop},{amount},USD\n" for amount in amounts)
        key = ("--key", name) if control else ()
        return a.pay_file(f"key,to,amount,asset\n{rows}".encode(), *key, *options).code

    codes = [pay("wages", [1, 2, 3]), pay("fees", [10, 20]), pay("wages", [3, 2, 1])]
    a.restart()
    listed = {it["summary"].split(" payments")[0]: it["id"] for it in waiting(a)}
    if sorted(listed) != ["Make 2", "Make 3"]:
        return False, f"expected two requests; saw {list(listed)}"
    ann.expect(0, "approve", listed["Make 3"])
    ann.expect(0, "reject", listed["Make 2"])
    need("the wages", lambda: pay("wages", [1, 2, 3]) == 0)
    codes += [pay("fees", [10, 20]), pay("fees", [10, 20], "--retry-failed")]
    expected, seen = ([7, 7, 7, 3, 7], 1, 6), (codes, len(waiting(a)), b.balance("shop"))
    return seen == expected, f"expected {expected}; saw {seen}"


run(case)
