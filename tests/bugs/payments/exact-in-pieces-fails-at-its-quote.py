"""An exact amount in pieces cannot be paid for what its quote says that it costs, on an idle route in one currency.

--control allows a cent more.
"""

from decimal import Decimal

from frame import run


def case(net, control):
    a, _, c = net.line(3, money="100000 USD")
    paid = []
    for exact in ("1000", "1234.56", "2000", "2500"):
        cost = Decimal(a.get(f"/v1/accounts/main/quote?to={c.address}&deliver={exact}&mode=auto")["amount"])
        paid.append(a.pay(c.address, str(cost + Decimal("0.01") * control), 4, mode="auto", deliver=exact))
    short = [outcome for outcome in paid if not outcome.complete]
    return not short, f"expected 4 complete; saw {len(short)} that were not: {short[0] if short else ''}"


run(case)
