"""A row to a closed account of the payer's own node fails, and its second try pays another node. A restore loses both.

The first run is repeated before the finish, as the guide says, and again after it. Meanwhile that account's own token orders
a new outside payment, which is refused for lack of money. The control leaves that out.
"""

from firm import call, open_account
from frame import run
from operators import Network, carries, need
from restores import back_up_once, has_hub, restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    (here, token), there = open_account(a, "bruno"), open_account(b, "bruno")[0]

    def send(to: str) -> int:
        rows = f"key,to,amount\nbruno,{to},100 USD\n".encode()
        return a.pay_file(rows, "--key=may", "--account=main", "--retry-failed", "--timeout=3").code

    need("a route", lambda: a.quote(there, "1"), 60)
    back_up_once(a)
    a.must("account", "remove", "bruno")
    need("the second try", lambda: [send(here), send(there)] == [3, 0], 0)
    restore_site(a)
    a.must("token", "reset")
    need("the route", lambda: has_hub(a) and carries(a, b) and a.quote(there, "1"), 60)
    send(here)
    if not control:
        order = {"key": "new", "to": "$127.0.0.1:9", "amount": "40", "mode": "auto"}
        need("a refusal", lambda: call(a, "POST", "/v1/accounts/bruno/payments", order, token)[0] == 422, 0)
    a.must("restore", "--finish")
    code = send(here)
    got = a.balance("bruno"), b.balance("bruno")
    return got == (
        0,
        100,
    ), f"expected the row of 100 to be paid once; saw exit {code}, {got[0]} here and {got[1]} there"


run(case)
