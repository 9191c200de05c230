"""A row of a payment file whose key has 121 to 128 bytes can never be tried again once it has failed.

The payee is at its ceiling for the first run, and not for the second. With --control the key has 120 bytes.
"""

from firm import CONTROL, run


def case(net):
    a, b = net.line(2)
    b.put("/v1/accounts/main", {"method": "USD@york", "ceiling": "10000"})
    sheet = f"key,to,amount\n{'k' * (120 if CONTROL else 121)},{b.address},10 USD\n".encode()
    first = a.pay_file(sheet, "--timeout", "2")
    b.put("/v1/accounts/main", {"method": "USD@york"})
    second = a.pay_file(sheet, "--timeout", "2", "--retry-failed")
    print(second.out + second.err)
    return (
        b.balance() == 10010,
        "the second run to pay the row",
        f"exits {first.code} and {second.code}, and {b.balance() - 10000} paid",
    )


run(case)
