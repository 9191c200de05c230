"""Two remittances are cancelled at a node of the previous release. Its receiver cancels one, and had returned the other.
A cancel that did not exit with 0 is repeated after the upgrade, and a retry must then pay neither row.

In the control the node is new from the start.
"""

from frame import run
from operators import Network, need
from releases import on_previous, open_bureau, upgrade


def case(net: Network, control: bool) -> tuple[bool, str]:
    with on_previous(net, control):
        a, b = net.line(2)
        to = open_bureau(b)
    file = f"key,to,amount,asset,payee_name\nwaits,{to},5,USD,Bruno\nback,{to},7,USD,Carla\n".encode()

    def pay(*options: str) -> int:
        return a.pay_file(file, "--key", "may", "--atomic", *options).code

    def read(row: str):
        return a.get(f"/v1/accounts/main/payments?key=may/{row}")

    def is_back(row: str) -> bool:
        return "restored" in read(row).get("return", {})

    need("the rows to arrive", lambda: pay() == 0, 0)
    b.must("remittance", "return", read("back")["id"], "--account", "bureau", "--reason", "not collected")
    need("the return", lambda: is_back("back"), 60)
    exits = {row: a.run("payment", f"may/{row}", "--cancel").code for row in ("waits", "back")}
    need("the money", lambda: is_back("waits"), 60)
    upgrade(a)
    need("a route", lambda: a.quote(b.address, "1"))
    for row in (row for row, code in exits.items() if code):
        a.must("payment", f"may/{row}", "--cancel")
    pay("--retry-failed")
    seen = exits, b.get("/v1/accounts/bureau/remittances")["reviews"]
    expected = {"waits": 0, "back": 0}, []
    return seen == expected, f"expected exits and waiting remittances of {expected}; saw {seen}"


run(case)
