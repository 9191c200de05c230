"""No exact amount can be quoted through a maker whose depth is over 64 times its room, though the maker is idle and takes the payment.

The maker has a depth of 1,000,000 USD, and room for 7,730. A quote to deliver 1,000 KES, about 8 USD, says that it is at its position
limit. The last release gave the quote. With --control the depth is 100,000.
"""

from firm import CONTROL, call, run
from operators import Network


def case(net: Network) -> tuple[bool, str, str]:
    way = net.corridor(
        "1000 USD", "100000 KES", '{"USD": "1", "KES": "0.00773"}', depth="100000" if CONTROL else "1000000"
    )
    status, quote = call(way.sender, "GET", f"/v1/accounts/main/quote?to={way.receiver.address}&deliver=1000")
    paid = way.pay("10", deliver="1000")
    return (
        status == 200,
        "a quote",
        f"{status} ({quote.get('amount') or quote['error']['message']}); the payment itself: {paid}",
    )


run(case)
