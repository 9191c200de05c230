"""Once an account is closed, the repeat of a payout or payment that has moved its money gets 404, not its result.

A client that lost the first answer is told by that error that nothing changed. With --control the account stays open.
"""

import sys

from operators import SetupError, need, network

try:
    with network() as net:
        a, b = net.line(2)
        a.open_account("amina", "USD")
        a.api("POST", "/v1/accounts/amina/credits", {"key": "cash", "amount": "100"})
        requests = [
            ("/v1/accounts/amina/payments", {"key": "rent", "to": b.address, "amount": "40"}),
            ("/v1/accounts/amina/withdrawals", {"key": "the-rest", "amount": "60"}),
        ]
        for (path, body), end in zip(requests, ("complete", "paid")):
            need("the money to leave", lambda: a.api("POST", path, body)[1].get("state") == end)
        if "--control" not in sys.argv:
            a.api("DELETE", "/v1/accounts/amina")
        answers = [a.api("POST", path, body) for path, body in requests]
        seen = [f"{status} {answer.get('state') or answer['error']['message']}" for status, answer in answers]
        print(f"expected: ['200 complete', '200 paid']; seen: {seen}")
        sys.exit(0 if seen == ["200 complete", "200 paid"] else 1)
except SetupError as error:
    print(f"set-up failed: {error}")
    sys.exit(2)
