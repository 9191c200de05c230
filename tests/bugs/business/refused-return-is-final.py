"""A review's return that is refused with 429 `busy` has been decided all the same, so the money can no longer be released.

The node is draining, as before a stop or a handover. With --control no return is asked for.
"""

import sys

from operators import SetupError, network

try:
    with network() as net:
        a, b = net.line(2)
        shop = b.open_account("shop", "USD")
        b.put("/v1/accounts/shop/screening", {"screened": True})
        paid = a.api(
            "POST", "/v1/accounts/main/payments", {"key": "gift", "to": shop, "amount": "60", "refundable": True}
        )[1]
        review = f"/v1/accounts/shop/reviews/{paid['id']}"
        b.api("POST", "/v1/drain")
        if "--control" not in sys.argv and (refusal := b.api("POST", f"{review}/return"))[0] != 429:
            raise SetupError(f"the return was not refused: {refusal}")
        b.restart()
        state, held = b.get(review)["state"], b.balance("shop", field="held")
        status, answer = b.api("POST", f"{review}/release")
        print(
            f"expected: still held, and a release works; seen: {state}, held {held}, release {status} {answer.get('state') or answer['error']['message']}"
        )
        sys.exit(0 if (state, status) == ("held", 200) else 1)
except SetupError as error:
    print(f"set-up failed: {error}")
    sys.exit(2)
