"""A row to a closed account of the payer's own node fails, and its second try pays another node. The account is opened
again. A restore loses all that, and the first run is repeated after its finish. The operator says that it was not paid.

With --cancel it is cancelled first. With --early it was also repeated before the finish. With --refund the tries are a
refund's. With --unfunded the account has been refused an outside payment of its own, which is no repeat.
"""

import sys

from at_home import cancel_is_honest
from firm import open_account, pay
from frame import run
from operators import Network, carries, need, within
from restores import back_up_once, has_hub, restore_site
from unbacked import decide_all


def case(net: Network, _control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    here, there = open_account(a, "bruno", "100")[0], open_account(b, "bruno")[0]
    receipt, is_refund = pay(a, "bruno", "order", a.address, "100", refundable=True)["id"], "--refund" in sys.argv

    def send(to: str) -> int:
        if is_refund:
            return a.run("refund", receipt, "--account=main", "--to", to).code
        rows = f"key,to,amount\nbruno,{to},100 USD\n".encode()
        return a.pay_file(rows, "--key=may", "--account=main", "--retry-failed", "--timeout=3").code

    need("a route", lambda: a.quote(there, "1"), 60)
    back_up_once(a)
    a.must("account", "remove", "bruno")
    need("the second try", lambda: [send(here), send(there)] == [3, 0], 0)
    balance = a.balance()
    a.must("account", "add", "bruno", "USD", "--reopen")
    restore_site(a)
    a.must("token", "reset")
    need("the route", lambda: has_hub(a) and carries(a, b) and a.quote(there, "1"), 60)
    if "--early" in sys.argv:
        send(here)
    if "--unfunded" in sys.argv:
        order = {"key": "new", "to": "$127.0.0.1:9", "amount": "40", "mode": "auto"}
        need("a refusal", lambda: a.api("POST", "/v1/accounts/bruno/payments", order)[0] == 422, 0)
    a.must("restore", "--finish")
    seen = {"it waits": send(here) == 4}
    a.restart()
    need("the route", lambda: has_hub(a) and carries(a, b) and a.quote(there, "1"), 60)
    seen["it is listed"] = len(a.must("restore", "--undecided", "--json").json()) == 1
    if "--cancel" in sys.argv:
        seen["the cancel is honest"] = cancel_is_honest(a, "/v1/accounts/main/payments/may%2Fbruno")
    seen["it fails"] = "1 to this node failed" in decide_all(a, "--send").out
    seen["the retry is booked"] = send(there) == 0 and a.balance() == balance
    seen["status is clear"] = within(10, lambda: "tallow restore" not in a.run("status").out)
    got = a.balance("bruno"), b.balance("bruno")
    return all(seen.values()) and got == (0, 100), f"expected it to be paid once; saw {got}, with {seen}"


run(case)
