"""A payroll waits for approval while its node is upgraded from 7ee4699c, and is then rejected. A day later, when the
allowance has room again, `--retry-failed` is run. In the control the node is new from the start.
"""

from frame import run
from operators import Clock, Network, need
from releases import on_released, upgrade
from staffed import staff, waiting


def case(net: Network, control: bool) -> tuple[bool, str]:
    with on_released(net, control):
        a, b = net.line(2)
        juma = b.open_account("juma", "USD")
        tom, ann = staff(a, "--move", "300 USD")
        tom.expect(0, "pay", b.address, "250", "USD")
        file = net.folder / "may.csv"
        file.write_text(f"key,to,amount,asset\na,{juma},100,USD\nb,{juma},110,USD\n")
        tom.run("pay", "--file", file, "--key", "may")
        need("the payroll to wait", lambda: waiting(a), 0)
    clock = Clock(a)
    upgrade(a)
    need("a route", lambda: a.quote(b.address, "1"))
    ann.expect(0, "reject", waiting(a)[0]["id"])
    clock.set_ahead(25 * 3600)
    again, paid = tom.run("pay", "--file", file, "--key", "may", "--retry-failed"), b.balance("juma")
    return paid == 0, f"expected exit 7 and nothing paid without an approver; saw exit {again.code} and {paid} paid"


run(case)
