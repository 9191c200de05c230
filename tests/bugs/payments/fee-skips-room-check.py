"""An account that pays a fee begins an `auto` payment for which the maker has no room, and is left with a part of it.

The maker may take 100 USD in all. A payment of 300 USD must not begin. The control leaves the fee out.
"""

from frame import run


def case(net, control):
    corridor = net.corridor(
        "100 USD", "13000 KES", '{"KES": "0.00775"}', position_limits={"USD": "100", "KES": "130000"}
    )
    if not control:
        corridor.sender.open_account("fees", "USD")
        corridor.sender.must("account", "fee", "main", "--fixed", "1 USD", "--credit-to", "fees")
    quoted, _ = corridor.sender.api(
        "GET", f"/v1/accounts/main/quote?to={corridor.receiver.address}&amount=300&mode=auto"
    )
    paid = corridor.pay("300", timeout_s=5, mode="auto")
    return paid.sent == 0, f"expected nothing sent (the quote's status was {quoted}); saw {paid}"


run(case)
