"""A request that names no method is taken for the repeat of one, under its key, that named another than the home method.

A credit of 5 EUR is followed by one of 5 in the home method, USD. The control names USD.
"""

from frame import run
from operators import Network


def case(net: Network, control: bool) -> tuple[bool, str]:
    node = net.node("a", net.hub("york", "USD:2", "EUR:2"), "100 USD")
    path, credit = "/v1/accounts/main/credits", {"key": "cash", "amount": "5"}
    assert node.api("POST", path, credit | {"method": "EUR@york"})[0] == 200
    status, body = node.api("POST", path, credit | ({"method": "USD@york"} if control else {}))
    return status == 409, f"expected 409; saw {status} {body}"


run(case)
