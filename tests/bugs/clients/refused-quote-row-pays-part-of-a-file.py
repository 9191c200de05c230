"""A file has a plain row, and a row that the node must refuse: a firm quote with --auto. The file must be refused whole.

With `--minimum` the mode is --atomic, and the row has a minimum beside its firm quote. The control has neither mistake.
"""

import sys
from decimal import Decimal

from frame import run
from operators import Network, need


def case(net: Network, control: bool) -> tuple[bool, str]:
    a = net.node("a", net.hub("york", "USD:2"), "1000 USD")
    shop = a.open_account("shop", "USD")
    net.hubs[0].must("ledger", "deposit", a.invite, "1000", "USD")
    need("a budget", lambda: a.api("PUT", "/v1/budgets/USD@york", {"amount": "50"})[0] == 200)
    quote = a.must("quote", shop, "20", "USD", "--firm", "--json").json()
    mode, minimum = ("--atomic", "") if control else ("--atomic", "19") if "--minimum" in sys.argv else ("--auto", "")
    file = f"key,to,amount,asset,minimum,quote\nDan,{shop},10,USD,,\nBruno,{shop},20,USD,{minimum},{quote['id']}\n"
    done = a.pay_file(file.encode(), "--key", "wages", mode)
    expected, seen = (0, 10 + Decimal(quote["delivered"])) if control else (1, 0), (done.code, a.balance("shop"))
    return (
        seen == expected,
        f"expected the exit code and the shop's balance to be {expected}; saw {seen}: {done.last_line}",
    )


run(case)
