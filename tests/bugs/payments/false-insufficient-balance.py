"""Payments that the balance covers are refused with `insufficient_balance`, because finished ones count twice for a moment.

An account with 1,000 USD sends one batch of 100 payments of 10 USD to another account at the same node.
With --control it sends the same payments one after another.
"""

import sys
from collections import Counter

from operators import SetupError, network

try:
    with network() as net:
        node = net.node("a", net.hub("york", "USD:2"), "1000 USD")
        staff = node.open_account("staff", "USD")
        orders = [{"key": f"wage-{n}", "to": staff, "amount": "10"} for n in range(100)]
        batches = [[order] for order in orders] if "--control" in sys.argv else [orders]
        rows = [row for batch in batches for row in node.pay_batch(batch)]
        ends = Counter(row["payment"]["state"] if "payment" in row else row["error"]["code"] for row in rows)
        why = next((row["error"]["message"] for row in rows if "payment" not in row), "")
        print(f"expected: 100 complete, and nothing left; seen: {dict(ends)}, and {node.balance()} left. {why}")
        sys.exit(1 if ends["insufficient_balance"] else 0)
except SetupError as error:
    print(f"set-up failed: {error}")
    sys.exit(2)
