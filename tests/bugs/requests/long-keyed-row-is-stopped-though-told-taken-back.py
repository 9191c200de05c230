"""A row with a long key has only ever waited. Its second try is cancelled, and the command says that --retry-failed asks
for approval anew. The node has stopped the row for good, and refuses that.

The control's key is short.
"""

from frame import run
from operators import Network
from staffed import staff


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    staff(a)
    row = "x" * (20 if control else 122)
    file = f"key,to,amount,asset\n{row},{b.address},100,USD\n".encode()
    for _ in range(2):
        a.pay_file(file, "--key", "may", "--retry-failed")
        said = a.must("payment", f"may/{row}", "--cancel").last_line
    again = a.pay_file(file, "--key", "may", "--retry-failed")
    return again.code == 7, f"expected exit 7 after {said!r}; saw exit {again.code}: {again.out.strip()[-130:]}"


run(case)
