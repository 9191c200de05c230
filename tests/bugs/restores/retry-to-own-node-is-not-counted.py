"""A row fails at its old address. Its second try pays an account of the payer's own node, whose owner spends it at node c.
A restore loses all that, and both runs are first repeated after the finish.

In the control the second try goes straight to node c.
"""

from firm import open_account, pay
from frame import run
from operators import Network, carries, need
from restores import back_up_once, has_hub, restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    b, a, c = net.line(3)
    old, here, far = (open_account(node, "bruno")[0] for node in (b, a, c))

    def both_runs() -> list[int]:
        files = [f"key,to,amount\nbruno,{to},100 USD\n".encode() for to in (old, far if control else here)]
        return [a.pay_file(it, "--key=may", "--account=main", "--timeout=3", "--retry-failed").code for it in files]

    need("a route", lambda: a.quote(far, "1"))
    back_up_once(a)
    b.stop()
    need("the link to go", lambda: not a.peers()[b.name]["up"])
    need("the second try", lambda: both_runs() == [3, 0], 0)
    if not control:
        need("its spending", lambda: pay(a, "bruno", "on", far, "100")["state"] == "complete")
    b.start()
    restore_site(a)
    a.must("token", "reset")
    need("both routes", lambda: has_hub(a) and carries(a, b) and a.quote(old, "1") and a.quote(far, "1"), 60)
    a.must("restore", "--finish")
    codes = both_runs()
    at_old, at_new = b.balance("bruno"), c.balance("bruno")
    return (
        at_old + at_new == 100,
        f"expected a row of 100 to be paid once; the old address has {at_old} and c {at_new}, exits {codes}",
    )


run(case)
