"""A payroll's row changes currency on its way to a bureau at the same node, which takes it. A restore loses that.

The operator fails its repeat, so its retry has another id. No clerk may take that before the operator has released it.
"""

from at_home import listed_keys
from frame import run
from operators import Network, carries, link, need
from restores import back_up_once, restore_site
from unbacked import decide_all


def case(net: Network, _control: bool) -> tuple[bool, str]:
    way = net.corridor("1000 USD", "1000 EUR", '{"EUR": "1"}')
    a = way.sender
    net.hubs[0].deposit(a, "5000 EUR")
    link(a, way.maker, "1000 EUR@york")
    to = a.open_account("bureau", "EUR")
    a.must("account", "pays-out", "bureau")
    rows = f"key,to,amount,asset,payee_name\nbruno,{to},100,USD,Bruno\n".encode()

    def pay(*more: str) -> str:
        need("a quote", lambda: carries(a, way.maker) and a.quote(to, "100"), 60)
        a.pay_file(rows, "--key", "may", *more)
        return a.run("payment", "may/bruno", "--json").json()["id"]

    def take(id: str) -> int:
        return a.api("POST", f"/v1/accounts/bureau/remittances/{id}/take", {"key": id})[0]

    back_up_once(a)
    need("the first taking", lambda: take(pay()) == 200, 0)
    restore_site(a)
    a.must("token", "reset")
    pay()
    a.must("restore", "--finish")
    early = take(pay("--retry-failed")), len(listed_keys(a))
    decide_all(a, "--send")
    again = pay("--retry-failed")
    held = take(again)
    a.run("review", "release", again, "--account", "bureau")
    takes = held, take(again)
    return early == (400, 1) and takes == (
        400,
        200,
    ), f"expected a take to need the operator's release; saw {early}, {takes}"


run(case)
