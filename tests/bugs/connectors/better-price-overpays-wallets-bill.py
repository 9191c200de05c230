"""A bill of 80 EUR at an outside wallet is paid from dollars. The maker's price improves by 1.8% while the wallet answers
the payment's last probe. The connector takes no fee and rounds nothing.

The payer's node may happen to fetch a new snapshot just then, so up to three bills are paid. In the control no price moves.
"""

from decimal import Decimal

from frame import run
from operators import Network, need, within
from outside import Wallet, allow_loopback_pointers, connect, pay, told
from wire import Reader


def case(net: Network, control: bool) -> tuple[bool, str]:
    way = net.corridor("1000 USD", "1000 EUR", '{"EUR": "1.10"}')
    allow_loopback_pointers(way.sender)
    wallet, packets = Wallet(net, "EUR", 2), []

    def reprice(price: str) -> bool:
        way.feed.prices = f'{{"EUR": "{price}"}}'
        ladders = lambda: [ladder for it in way.maker.get("/v1/prices")["snapshots"] for ladder in it["ladders"]]
        return within(4, lambda: any(Decimal(it["mid"]) == Decimal(price) for it in ladders()))

    def answer(packet: bytes) -> bytes:
        if int.from_bytes(Reader(packet[1:]).octets()[:8]):
            packets.append(packet)
            if len(packets) == 2 and not control:
                reprice("1.08")
        return wallet.answer(packet)

    connect(way.sender, way.receiver, answer, "EUR@york")
    for key in "abc":
        need("the first price", lambda: reprice("1.10") and 9 < (way.quote("10") or 0) < Decimal("9.1"))
        packets.clear()
        bill = wallet.open("80")
        payment = pay(way.sender, key, to=bill, amount="95")
        need(f"a payment, not {told(payment)}", lambda: payment["state"] == "complete", 0)
        if (got := wallet.got[bill.split("/")[-1]]) > Decimal("80.01"):
            break
    return got <= Decimal("80.01"), f"expected 80.00 EUR, to a cent; saw {got} at the wallet: {told(payment)}"


run(case)
