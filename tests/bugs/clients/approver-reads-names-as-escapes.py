"""A remittance to a payee with a Hindi name and a Thai memo waits for approval. The control's are in Latin letters."""

from frame import run
from operators import Network
from releases import open_bureau
from staffed import staff


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    to = open_bureau(b)
    tom, ann = staff(a)
    name, memo = ("José Paz", "rent") if control else ("प्रिया शर्मा", "ค่าเช่าบ้าน")
    approval = tom.ask("pay", to, "10", "USD", "--atomic", "--payee-name", name, "--memo", memo)
    shown = ann.expect(0, "approvals", approval).out
    lines = " ".join(line.strip() for line in shown.splitlines()[-2:])
    return name in shown and memo in shown, f"expected {name} and {memo}; saw {lines}"


run(case)
