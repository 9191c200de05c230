"""Turning a connector's route broadcast off deletes the operator's own static route to it. The changelog has no step.

The operator adds the route g.bank by the API, and accepts broadcasts within g.bank. The connector never sends any. The
operator takes `accept_routes` away, to go on with the static route alone. --control runs it on 4724764.
"""

from operators import SetupError
from outside import CONTROL, Receiver, pay, run, serve, told
from programs import SECOND_RELEASE


def case(net):
    if CONTROL:
        net.binary = SECOND_RELEASE
    node, receiver = net.node("a", net.hub("york", "USD:2"), "1000 USD"), Receiver()
    url = serve(net, lambda _, packet: (400, b"") if b"peer.route" in packet else (200, receiver.answer(packet)))
    terms = lambda **more: {"method": "USD@york", "interledger": {"url": url, "token": "outgoing"} | more}
    node.put("/v1/accounts/bank", terms(accept_routes=["g.bank"]))
    node.put("/v1/routes/g.bank", {"account": "bank"})
    to, secret = receiver.details("bruno")
    if pay(node, "before", to=to, shared_secret=secret, amount="10")["state"] != "complete":
        raise SetupError("the route did not work")
    node.put("/v1/accounts/bank", terms())
    after = pay(node, "after", to=to, shared_secret=secret, amount="10")
    return after["state"] == "complete", "the static route to stay", told(after)


run(case)
