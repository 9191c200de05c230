"""`reject` and `approve` are each given an unknown id before a good one."""

from frame import run
from operators import Network
from staffed import staff, waiting


def case(net: Network, _control: bool) -> tuple[bool, str]:
    a = net.node("a", net.hub("york", "USD:2"), "1000 USD")
    juma = a.open_account("juma", "USD")
    tom, ann = staff(a)
    codes = []
    for decision in ("reject", "approve"):
        id = tom.ask("pay", juma, "50", "USD", "--key", decision)
        codes += [ann.run(decision, "unknown", id).code, ann.run(decision, "unknown", "other").code]
    left = len(waiting(a))
    return (codes, left) == ([5, 3, 5, 3], 0), f"expected exits 5 and 3, and none waiting; saw {codes} and {left}"


run(case)
