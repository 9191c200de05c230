"""An `auto` payment from an account with a fee begins though the maker has no room for all of it, and ends `partial`.

The maker's position limit is 1,000 USD and the payment is for 1,500 USD. Without a fee (--control) nothing is sent.
"""

import sys

from operators import SetupError, network

try:
    with network() as net:
        way = net.corridor("1000 USD", "1000 EUR", '{"EUR": "1"}', position_limits={"USD": "1000", "EUR": "1000"})
        way.sender.open_account("fees", "USD")
        if "--control" not in sys.argv:
            way.sender.put("/v1/accounts/main/fee", {"share_ppm": 1000, "credit_to": "fees"})
        outcome = way.pay("1500", timeout_s=5, mode="auto", minimum="1400")
        print(f"expected: failed, with nothing sent; seen: {outcome}")
        sys.exit(1 if outcome.sent else 0)
except SetupError as error:
    print(f"set-up failed: {error}")
    sys.exit(2)
