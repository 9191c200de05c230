"""Two remittances are cancelled at a node of 7ee4699c. Its receiver cancels one, and had returned the other.
The cancels are repeated after the upgrade, and a retry must then pay neither row.

In the control the node is new from the start.
"""

from frame import run
from operators import Network, need
from releases import on_released, open_bureau, upgrade


def case(net: Network, control: bool) -> tuple[bool, str]:
    with on_released(net, control):
        a, b = net.line(2)
        to = open_bureau(b)
    file = f"key,to,amount,asset,payee_name\nwaits,{to},5,USD,Bruno\nback,{to},7,USD,Carla\n".encode()

    def pay(*options: str) -> int:
        return a.pay_file(file, "--key", "may", "--atomic", *options).code

    def read(row: str):
        return a.get(f"/v1/accounts/main/payments?key=may/{row}")

    def is_back(row: str) -> bool:
        return "restored" in read(row).get("return", {})

    with on_released(net, control):
        need("the rows to arrive", lambda: pay() == 0, 0)
        b.must("remittance", "return", read("back")["id"], "--account", "bureau", "--reason", "not collected")
        need("the return", lambda: is_back("back"), 60)
        for row in ("waits", "back"):
            a.run("payment", f"may/{row}", "--cancel")
        need("the money", lambda: is_back("waits"), 60)
    upgrade(a)
    need("a route", lambda: a.quote(b.address, "1"))
    exits = {row: a.run("payment", f"may/{row}", "--cancel").code for row in ("waits", "back")}
    pay("--retry-failed")
    seen = exits, b.get("/v1/accounts/bureau/remittances")["reviews"]
    expected = {"waits": 0, "back": 0}, []
    return seen == expected, f"expected exits and waiting remittances of {expected}; saw {seen}"


run(case)
