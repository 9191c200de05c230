"""A row to the same node is mistyped as 1000, is refused for lack of funds, and is paid as 100. The firm then pays in at the hub.

A restore loses all that, and each run is repeated in order, "a failed one too". The control leaves out the deposit.
The operator says that the listed row was not paid. With --elsewhere the corrected row goes to another node. With --late
it does too, and the operator's word comes two days after the finish.
"""

import sys

from at_home import listed_keys
from firm import open_account
from frame import run
from operators import Clock, Network, carries, need
from restores import back_up_once, restore_site
from unbacked import decide_all


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    open_account(a, "firm", "500")
    (here, _), (there, _) = open_account(a, "bruno"), open_account(b, "bruno")
    right = there if "--elsewhere" in sys.argv or "--late" in sys.argv else here

    def pay(to: str, amount: int, *more: str) -> int:
        file = f"key,to,amount\nbruno,{to},{amount} USD\n".encode()
        return a.pay_file(file, "--key", "may", "--account", "firm", *more).code

    def arrived():
        return a.balance("bruno") + b.balance("bruno")

    back_up_once(a)
    exits = [pay(here, 1000), pay(right, 100)]
    need("the corrected row", lambda: arrived() == 100, 0)
    if not control:
        net.main_hub.must("ledger", "deposit", a.invite, "2000", "USD", "--customer", "firm")
        need("the deposit", lambda: a.balance("firm") == 2400)
    restore_site(a)
    a.must("token", "reset")
    need("the books", lambda: carries(a, b) and a.get("/v1/books")[0]["reconciled"], 60)
    exits += [pay(here, 1000), pay(right, 100)]
    a.must("restore", "--finish")
    if "--late" in sys.argv:
        need("the hub's count", lambda: "--all-repeated" not in a.run("status").out)
        Clock(a).set_ahead(2 * 86_400)
        a.restart()
        need("the link", lambda: carries(a, b) and a.quote(there, "1"), 60)
    else:
        exits.append(pay(right, 100, "--retry-failed"))
    was_told = arrived() == 100 or (arrived() == 0 and len(listed_keys(a)) == 1 and exits[-1] != 0)
    decide_all(a, "--send")
    exits.append(pay(right, 100, "--retry-failed"))
    return was_told and (arrived(), a.balance("firm")) == (100, 400 if control else 2400), (
        f"expected the payee to have 100 from the firm; saw {arrived()}, and it has {a.balance('firm')}, after the exits {exits}"
    )


run(case)
