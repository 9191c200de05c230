"""A search for one payer's whole name lists another payer's receipt. The control has names in Latin letters."""

from urllib.parse import quote

from firm import pay
from frame import run
from operators import Network, SetupError


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    names = ["Lee Jiho", "Lee Jihwan"] if control else ["김민수", "김민숙"]
    for number, name in enumerate(names):
        if pay(a, "main", f"gift-{number}", b.address, "1", payer={"name": name})["state"] != "complete":
            raise SetupError("a payment did not arrive")
    found = len(b.get(f"/v1/accounts/main/history?counterparty={quote(names[0])}")["entries"])
    return found == 1, f"expected a search for {names[0]} to find 1 receipt, and not that of {names[1]}; saw {found}"


run(case)
