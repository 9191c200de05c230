"""A balance of 2^100 billionths, the most allowed, still takes a payment. The commands then cannot read the node.

With --control the balance has room for the payment.
"""

import sys
from decimal import Decimal, getcontext

from operators import SetupError, network

getcontext().prec = 50
MOST = Decimal(2**100).scaleb(-9)


def main():
    with network() as net:
        node = net.node("a", net.hub("york", "USD:2"), "100 USD")
        big = node.open_account("big", "USD")
        credit = {"key": "c", "amount": f"{MOST - 1000 if '--control' in sys.argv else MOST:f}"}
        if node.api("POST", "/v1/accounts/big/credits", credit)[0] != 200:
            raise SetupError("the credit was refused")
        paid, balance = node.pay(big, "1"), node.balance("big")
        shown = node.run("balance", "--account", "big")
        print(
            f"expected at most {MOST:f}; saw the payment {paid.state}, a balance of {balance:f}, and `tallow balance` exit with {shown.code}"
        )
        return int(balance > MOST)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except SetupError as error:
        print(f"set-up failed: {error}")
        sys.exit(2)
