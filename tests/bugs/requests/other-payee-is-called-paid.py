"""A key that paid one payee is used for another, whose name differs in its tones. The control's differs in letters."""

from frame import run
from operators import Network
from releases import open_bureau


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    pay = ("pay", open_bureau(b), "20", "USD", "--atomic", "--key", "slip-7", "--payee-name")
    a.must(*pay, "Nguyễn Văn Hùng")
    second = a.run(*pay, "Nguyễn Văn Long" if control else "Nguyễn Văn Hưng")
    print(second.out, second.err)
    return second.code == 3, f"expected exit 3 for another payee under a used key; saw {second.code}"


run(case)
