"""A file has a row with a firm quote, which is paid, and a plain row, which fails with "use the mode auto".
The file is run again with --auto --retry-failed, as that advice and the guide say.

In the control it is run again with --atomic.
"""

from frame import run
from operators import Network, need


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    net.main_hub.must("ledger", "deposit", a.invite, "1000", "USD")
    need("a budget", lambda: a.api("PUT", "/v1/budgets/USD@york", {"amount": "500"})[0] == 200)
    need("a payment", lambda: a.pay(b.address, "1").complete, 60)
    quote = a.must("quote", b.address, "100", "USD", "--firm", "--json").json()["id"]
    file = f"key,to,amount,asset,quote\nBruno,{b.address},100,USD,{quote}\nDan,{b.address},900,USD,\n".encode()
    first = a.pay_file(file, "--key", "wages")
    need("the first row", lambda: first.out.count("Complete") == 1, 0)
    mode = "--atomic" if control else "--auto"
    again = a.pay_file(file, "--key", "wages", "--retry-failed", mode)
    single = a.run("pay", b.address, "100", "USD", "--quote", quote, "--key", "wages/Bruno", mode)
    print(first.out, again.out, again.err, sep="\n")
    return (
        "Refused" not in again.out and single.code != 3,
        (
            f"expected the paid row not to be called refused; saw exit {again.code}: {again.last_line}; "
            f"the one payment's repeat exits with {single.code}: {single.last_line}"
        ),
    )


run(case)
