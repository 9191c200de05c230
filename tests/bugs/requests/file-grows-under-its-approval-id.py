"""An approver is shown 2 rows of a file. Before he approves that id, the approver of its earlier rows is revoked.

In the control nobody is revoked.
"""

from frame import run
from operators import Network, need
from staffed import Person, staff, waiting


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    ben = Person(a).hired("ben", "approver")
    _, ann = staff(a, "--move", "1 USD")

    def ask(numbers: range) -> None:
        rows = "".join(f"row{number},{b.address},5 USD\n" for number in numbers)
        need("the rows to wait", lambda: a.pay_file(f"key,to,amount\n{rows}".encode(), "--key", "may").code == 7, 0)

    b.stop()  # So that the approved rows take their time.
    ask(range(1000))
    ann.expect(0, "approve", waiting(a)[0]["id"])
    ask(range(1000, 1002))
    (shown,) = waiting(a)
    if not control:
        a.must("token", "revoke", "ann")
    (approved,) = ben.expect(0, "approve", shown["id"], "--json").json()
    return approved["summary"] == shown["summary"], f"shown {shown['summary']!r}; approved {approved['summary']!r}"


run(case)
