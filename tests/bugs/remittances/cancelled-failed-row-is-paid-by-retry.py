"""A payroll has a row that failed and one that its bureau returned. The payer cancels both, and each cancel exits with 0.
`--retry-failed` is then run for a third row.

In the control the two rows are cancelled earlier, while they wait at the bureau.
"""

from frame import run
from operators import Network, need


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    bureau, juma, third = (b.open_account(name, "USD") for name in ("bureau", "juma", "third"))
    b.must("account", "pays-out", "bureau")
    for name in ("juma", "third"):
        b.must("account", "remove", name)
    rows = f"a,{bureau if control else juma},100,USD,Juma Oti\nb,{bureau},200,USD,Bo Li\nc,{third},5,USD,Cy Ng\n"
    file, options = f"key,to,amount,asset,payee_name\n{rows}".encode(), ("--key", "may", "--atomic")
    before = a.balance()
    a.pay_file(file, *options)
    if not control:
        sent = a.get("/v1/accounts/main/payments?key=may/b")
        b.must("remittance", "return", sent["id"], "--account", "bureau", "--reason", "not collected")
        need("the return", lambda: a.balance() == before)
    said = [a.must("payment", row, "--cancel").out.splitlines()[0] for row in ("may/a", "may/b")]
    need("all the money", lambda: a.balance() == before)
    for name in ("juma", "third"):
        b.must("account", "add", name, "USD", "--reopen")
    a.pay_file(file, *options, "--retry-failed")
    paid = before - a.balance()
    return paid == 5, f"expected the retry to pay 5 USD; saw {paid}, after both cancels exited with 0 and said {said}"


run(case)
