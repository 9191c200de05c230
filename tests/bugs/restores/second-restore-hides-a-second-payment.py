"""Both ends lose a payment, which is paid again. The receiver is restored again before its credit, and loses nothing.

That credit must open a review of the first payment. With --lost-credit the second restore loses the credit, which is
repeated. In the control there is no second restore.
"""

import sys

from firm import open_account, pay
from frame import run
from mock_s3 import await_points
from operators import Network, Node, Output, carries, need
from restores import back_up_once, destroy


def restore(node: Node) -> None:
    """Books that have had their token reset refuse the new site's, so the start cannot be awaited first."""
    destroy(node)
    node.must("backup", "set", node.net.folder / "store")
    node.must("restore")
    node.launch()
    need("a token", lambda: node.run("token", "reset").code == 0)
    need("the start", node.ready)


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    shop, _ = open_account(b, "shop")
    for node in (a, b):
        back_up_once(node)
    id = pay(a, "main", "k", shop, "100")["id"]
    a.stop()
    for node in (b, a):
        restore(node)
    need("the link", lambda: carries(a, b) and carries(b, a), 60)
    pay(a, "main", "k", shop, "100")
    need("the second payment", lambda: b.balance("shop") == 100)

    def credit() -> Output:
        return b.run("deposit", "100", "USD", "--account", "shop", "--key", "lost-1", "--lost", id)

    await_points(b)
    b.must("backup", "off")
    if "--lost-credit" in sys.argv:
        need("the first credit", lambda: credit().code == 0, 0)
    if not control:
        restore(b)
    said = credit().last_line
    seen = b.balance("shop"), [it["amount"] for it in b.get("/v1/reviews")["reviews"]]
    return seen == (100, ["100.00"]), f"expected 100 for the shop, and a review of 100; saw {seen} after {said!r}"


run(case)
