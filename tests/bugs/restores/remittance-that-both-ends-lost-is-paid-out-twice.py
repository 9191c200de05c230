"""Both ends lose a remittance that a till has taken. Its repeat arrives again, and another till asks for it before the first
has repeated its take. After the finish that till must not get it.

With --released the receiver runs the previous release.
With --early the first till's repeat comes before the payment's. In the control no other till asks before the finish.
"""

import sys

from firm import call, pay
from frame import run
from operators import Network, carries, need
from releases import on_previous, open_bureau
from restores import back_up_once, restore_site, upgrade


def case(net: Network, control: bool) -> tuple[bool, str]:
    old = [] if control else ["b"] * ("--released" in sys.argv)
    with on_previous(net, not old):
        a, b = net.line(2)
    for node in (a, b):
        if old and node.name not in old:
            upgrade(node)
    need("the link", lambda: carries(a, b) and carries(b, a), 60)
    bureau = open_bureau(b)
    for node in (a, b):
        with on_previous(net, node.name not in old):
            back_up_once(node)

    def remit() -> str:
        return str(pay(a, "main", "k", bureau, "100", mode="atomic", payee={"name": "Bruno Otieno"})["id"])

    def take(till: str) -> int:
        return int(call(b, "POST", f"/v1/accounts/bureau/remittances/{id}/take", {"key": till})[0])

    id = remit()
    need("the first take", lambda: take("one") == 200)
    a.stop()
    for node in (b, a):
        with on_previous(net, node.name not in old):
            restore_site(node)
            node.must("token", "reset")
    need("the link", lambda: carries(a, b) and carries(b, a), 60)
    if "--early" in sys.argv:
        take("one")
    remit()
    need("its second arrival", lambda: b.get("/v1/accounts/bureau/remittances")["reviews"])
    if not control:
        take("two")
    if "--early" not in sys.argv:
        take("one")
    b.must("restore", "--finish")
    other = take("two")
    return other == 400, f"expected the other till to be refused what the first had taken; saw {other}"


run(case)
