"""An approved payroll's last row is cancelled by key, and its clerk is then revoked. The control cancels no row."""

from frame import run
from operators import Network
from staffed import staff, waiting

ROWS = 2000


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    tom, ann = staff(a)
    file = net.folder / "may.csv"
    file.write_text("key,to,amount,asset\n" + "".join(f"row-{n},{b.address},1,USD\n" for n in range(ROWS)))
    tom.expect(7, "pay", "--file", file, "--key", "may")
    tom.ask("pay", b.address, "1", "USD", "--key", "may/last")
    (payroll,) = waiting(a)
    b.stop()
    ann.expect(0, "approve", payroll["id"])
    if not control:
        tom.run("payment", "may/last", "--cancel")
    a.must("token", "revoke", "tom")
    state = a.get(f"/v1/approvals/{payroll['id']}")["state"]
    return state == "cancelled", f"expected the entry of a payroll that was stopped to be cancelled; saw {state}"


run(case)
