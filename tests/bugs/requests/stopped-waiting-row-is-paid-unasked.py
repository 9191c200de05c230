"""Two rows fail. Their retries wait for approval, as the day's allowance is used. The payer pays one another way and
cancels it, and the approver rejects the other. A day later `--retry-failed` is run.

In the control the allowance has no room for them on the next day either, so they are asked for anew, as the guide says.
"""

from frame import run
from operators import Clock, Network, need
from pairs import token_hash
from two_people import APPROVER


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    clock = Clock(a)
    a.restart()
    need("a route", lambda: a.quote(b.address, "1"))
    juma = b.open_account("juma", "USD")
    b.must("account", "remove", "juma")
    a.must("token", "add", "checker", "--role", "approver", "--hash", token_hash(APPROVER))
    a.must("policy", "set", "--move", "350 USD")
    file = f"key,to,amount,asset,memo\na,{juma},100,USD,x\nb,{juma},110,USD,x\n".encode()
    a.pay_file(file, "--key", "may")
    a.must("pay", b.address, "100", "USD")
    b.must("account", "add", "juma", "USD", "--reopen")
    need("both retries to wait", lambda: a.pay_file(file, "--key", "may", "--retry-failed").code == 7, 0)
    said = a.must("payment", "may/a", "--cancel").out.strip()
    a.must("reject", a.get("/v1/approvals")["waiting"][0]["id"], "--token", APPROVER)
    if control:
        a.must("policy", "set", "--move", "1 USD")
    clock.set_ahead(25 * 3600)
    again, paid = a.pay_file(file, "--key", "may", "--retry-failed"), b.balance("juma")
    return (
        paid == 0,
        f"expected nothing paid without an approver, after {said!r} and a rejection; saw {paid}, with exit {again.code}",
    )


run(case)
