"""A clerk's payment and payroll are paid. The clerk then loses the role `payments`, and the commands are run again under
their keys, as they would be after an exit 4.

In the control the clerk's token is revoked instead.
"""

from frame import run
from operators import Network
from pairs import token_hash

TOM = "token-of-tom-0123456789abcdef0123456789abcdef"


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    a.must("token", "add", "tom", "--role", "payments,accounts", "--hash", token_hash(TOM))
    file = f"key,to,amount,asset,memo\na,{b.address},10,USD,x\n".encode()
    keyless = f"to,amount,asset\n{b.address},11,USD\n".encode()

    def pay() -> list[int]:
        one = a.run("pay", b.address, "5", "USD", "--key", "rent", "--token", TOM)
        files = [a.pay_file(rows, "--key", key, "--token", TOM) for key, rows in (("may", file), ("june", keyless))]
        return [it.code for it in (one, *files)]

    first = pay()
    if control:
        a.must("token", "revoke", "tom")
    else:
        a.must("token", "add", "tom", "--role", "accounts", "--hash", token_hash(TOM))
    again = pay()
    return 3 not in again, f"expected exits of 0 or 4 for what is paid; saw {first} and then {again}"


run(case)
