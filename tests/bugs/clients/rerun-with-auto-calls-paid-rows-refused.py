"""Two remittances of a file are paid, and the third fails with "use the mode auto". The file is run again with --auto.

In the control it is run again with --atomic.
"""

from frame import run
from operators import Network, need


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    need("a payment", lambda: a.pay(b.address, "1").complete, 60)
    wages = {"Bruno": 100, "Carol": 120, "Dan": 900}
    rows = "".join(f"{name},{b.address},{wage},USD,{name} Otieno\n" for name, wage in wages.items())
    file = f"key,to,amount,asset,payee_name\n{rows}".encode()
    first = a.pay_file(file, "--key", "wages")
    need("two rows", lambda: first.out.count("Complete") == 2, 0)
    again = a.pay_file(file, "--key", "wages", "--retry-failed", "--atomic" if control else "--auto")
    print(first.out, again.out)
    return (
        again.code != 3 and "Refused" not in "".join(again.out.splitlines()[1:3]),
        f"expected the 2 paid rows not to be called refused; saw exit {again.code}: {again.last_line}",
    )


run(case)
