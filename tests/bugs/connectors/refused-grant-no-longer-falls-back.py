"""A node with api.public_url cannot pay a wallet that refuses its grant with 401, though the wallet offers SPSP.

With --control the wallet refuses with 403.
"""

from outside import CONTROL, Wallet, allow_loopback_pointers, api_url, connect, pay, run, told


class Private(Wallet):
    def _http(self, request, body):
        if request.path == "/auth":
            return 403 if CONTROL else 401, b'{"error": {"code": "invalid_client", "description": "not a partner"}}'
        return super()._http(request, body)


def case(net):
    a = net.node("a", net.hub("york", "USD:2"), "10000 USD")
    a.edit_config("[api]\n", f'[api]\npublic_url = "{api_url(a)}"\n')
    allow_loopback_pointers(a)
    wallet = Private(net)
    connect(a, a, wallet.answer)
    payment = pay(a, "k", to=wallet.address, amount="20")
    return payment["state"] == "complete", "a payment by SPSP", told(payment)


run(case)
