"""A payment with `deliver` to STREAM details or an invoice's URL at the payer's own node always fails, with F99 and no message.

With --control the same payments go to an account at the next node, and complete.
"""

import sys

from operators import SetupError, network

try:
    with network() as net:
        a, b = net.line(2)
        a.edit_config("[api]", "[api]\nprivate_pointers = true")
        a.restart()
        shop = b if "--control" in sys.argv else a
        shop.put("/v1/accounts/shop", {"method": "USD@york", "interledger": {"spsp": True}})
        details = shop.api("POST", "/v1/accounts/shop/spsp")[1]
        invoice = shop.api("POST", "/v1/accounts/shop/invoices", {"key": "order-1", "amount": "10"})[1]
        outcomes = [
            a.pay(
                details["destination_account"], "12", mode="auto", deliver="10", shared_secret=details["shared_secret"]
            ),
            a.pay(invoice["url"], "12", mode="auto"),
        ]
        print(
            f"expected: both complete, delivering 10; seen: by STREAM {outcomes[0]}; by the invoice's URL {outcomes[1]}"
        )
        sys.exit(0 if all(outcome.complete for outcome in outcomes) else 1)
except SetupError as error:
    print(f"set-up failed: {error}")
    sys.exit(2)
