"""A pending row is cancelled in a restore's lost window. The run and the cancellation are repeated, and then the guide's last step.

In the control the backup has the cancellation.
"""

import threading

from firm import open_account
from frame import run
from operators import Network, carries, need
from restores import back_up_once, restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    to, _ = open_account(b, "bruno", ceiling="1")

    def pay(*more: str):
        return a.pay_file(f"key,to,amount\n1,{to},80 USD\n".encode(), "--key", "may", *more)

    if not control:
        back_up_once(a)
    first = threading.Thread(target=pay)
    first.start()
    need("the row", lambda: a.get("/v1/accounts/main/payments?key=may%2F1")["state"] == "pending")
    before = a.run("payment", "may/1", "--cancel")
    first.join()
    b.put("/v1/accounts/bruno", {"method": "USD@york"})
    if control:
        back_up_once(a)
    restore_site(a)
    a.must("token", "reset")
    need("a route", lambda: carries(a, b) and a.quote(to, "1"), 60)
    pay()
    again = a.run("payment", "may/1", "--cancel")
    a.must("restore", "--finish")
    pay("--retry-failed")
    return b.balance("bruno") == 0, (
        f"expected no run to pay a cancelled row; saw the cancel exit with {before.code}, its repeat with {again.code} "
        f"({again.last_line}), and {b.balance('bruno')} arrive"
    )


run(case)
