"""A payment with the key `.` or `..` is taken, and no client that follows the URL standard can ask for it again.

--control uses the key `...`.
"""

from firm import CONTROL, call, open_account, run


def case(net) -> tuple[bool, str, str]:
    node = net.node("a", net.hub("york", "USD:2"), "1000 USD")
    shop, _ = open_account(node, "shop")
    lost = []
    for key in ["..."] if CONTROL else [".", ".."]:
        status, _ = call(node, "POST", "/v1/accounts/main/payments", {"key": key, "to": shop, "amount": "5"})
        shown = node.run("payment", key)
        if status != 400 and "omplete" not in shown.out:
            lost.append(f"{key} got {status}, and then {shown.last_line}")
    return not lost, "a key is refused, or can be looked up", "; ".join(lost)


run(case)
