"""A shop is charged for one refund each time that it asks, if the payer's node claims a part of it.

The payer's node rejects the refund, and says in its sealed total that it has taken all but a cent. The shop is charged
that, and its `whole` payment ends `partial`. So the same request is not a repeat, and sends the whole amount again.
With --control the payer's node says that it has taken nothing.
"""

from neighbour import answer_frame, hold, on_prepare, take_over, units
from operators import SetupError
from wire import CONTROL, pay, run


def case(net):
    shop, payer = net.line(2, hold="100 USD")
    bought = pay(payer, {"key": "k", "to": shop.address, "amount": "40", "mode": "whole", "refundable": True}, 10)
    if bought["state"] != "complete":
        raise SetupError(f"the purchase: {bought}")
    (odd, peer), claim = take_over(net, payer, shop), 0 if CONTROL else units("39.99")
    on_prepare(peer, lambda bundle: peer.send(answer_frame(odd, bundle, claim, claim, False)))
    before = shop.balance()
    answers = [shop.api("POST", f"/v1/accounts/main/receipts/{bought['id']}/refund?wait_s=10")[1] for _ in range(4)]
    charged = before - shop.balance()
    return (
        charged <= 40,
        "four requests to refund 40 cost the shop at most 40",
        (
            f"they cost {charged}: {[(it.get('state'), it.get('sent')) for it in answers]}; at the hub the payer's node took "
            f"{hold(net.main_hub, shop, payer)['captured']}, and the shop's node now has an equity of {shop.get('/v1/books')[0]['equity']}"
        ),
    )


run(case)
