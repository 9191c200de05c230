"""A payroll's atomic row with no payee is returned by its receiver's screening. The payer pays it another way, and cancels
it as the guide says. `--retry-failed` is then run for another row.

In the control the row names a payee.
"""

from frame import run
from operators import Network, need


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    juma, other = (b.open_account(name, "USD") for name in ("juma", "other"))
    b.must("account", "screen", "juma")
    b.must("account", "remove", "other")
    rows = f"a,{juma},100,USD,{'Juma Oti' if control else ''},x\nb,{other},5,USD,,x\n"
    file, options = f"key,to,amount,asset,payee_name,memo\n{rows}".encode(), ("--key", "may", "--atomic")
    before = a.balance()
    a.pay_file(file, *options)
    b.must("review", "return", a.get("/v1/accounts/main/payments?key=may/a")["id"], "--account", "juma")
    need("the return", lambda: a.balance() == before)
    cancel = a.run("payment", "may/a", "--cancel")
    b.must("account", "unscreen", "juma")
    b.must("account", "add", "other", "USD", "--reopen")
    a.pay_file(file, *options, "--retry-failed")
    paid = before - a.balance()
    return (
        paid == 5,
        f"expected the retry to pay 5 USD; saw {paid}, after the cancel gave {cancel.code}: {cancel.last_line}",
    )


run(case)
