"""A payroll and a hub's deposit are rejected, and run again once the policy is gone. Only a new try pays, and once."""

from frame import run
from operators import Network, need
from staffed import staff, waiting


def case(net: Network, _control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    a = net.node("a", hub, "1000 USD")
    juma, file = a.open_account("juma", "USD"), net.folder / "may.csv"
    tom, ann = staff(a)

    def pay(wage: int, *options: str) -> int:
        file.write_text(f"key,to,amount,asset\nwage,{juma},{wage},USD\nbus,{juma},5,USD\n")
        return tom.run("pay", "--file", file, "--key", "may", *options).code

    codes = [pay(80), tom.run("payment", "may/wage").code, pay(80, "--dry-run")]
    codes += [tom.run("payment", "may/bus", "--cancel").code for _ in range(2)]
    ann.expect(0, "reject", waiting(a)[0]["id"])
    codes += [pay(80), tom.run("payment", "may/wage").code, pay(85, "--retry-failed"), pay(85)]
    ann.expect(0, "approve", waiting(a)[0]["id"])
    need("the wage", lambda: a.balance("juma") >= 85, 60)
    a.must("policy", "reset")
    codes += [pay(85), pay(85, "--retry-failed")]

    hub.must("ledger", "token", "add", "ann", "--role", "approver", "--hash", ann.hash)
    hub.must("ledger", "policy", "set")
    deposit = ("ledger", "deposit", a.invite, "7", "USD", "--key", "wire")
    hub.must("ledger", "reject", hub.run(*deposit).last_line.split()[-1], "--token", ann.token)
    hub.must("ledger", "policy", "reset")
    codes.append(hub.run(*deposit).code)
    expected, paid = [7, 7, 0, 0, 0, 3, 3, 7, 7, 0, 0, 3], a.balance("juma")
    return (codes, paid) == (expected, 90), f"expected the exits {expected}, and 90 USD paid; saw {codes}, and {paid:f}"


run(case)
