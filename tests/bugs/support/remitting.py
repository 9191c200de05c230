"""Amina sends dollars to a bureau that pays out shillings. Her operator has a budget."""

from decimal import Decimal
from typing import Any

from firm import call, must, open_account
from operators import Network, need

FUNDS = Decimal(2_500)


class Remitting:
    def __init__(self, net: Network) -> None:
        limits = {"USD": "50000", "KES": "5000000"}
        self.way = net.corridor("50 USD", "500000 KES", '{"KES": "0.008"}', position_limits=limits)
        self.sender, self.receiver = self.way.sender, self.way.receiver
        net.hubs[0].must("ledger", "deposit", self.sender.invite, "5000", "USD")
        need("a budget", lambda: self.sender.api("PUT", "/v1/budgets/USD@york", {"amount": "1000"})[0] == 200)
        _, self.token = open_account(self.sender, "amina", str(FUNDS))
        self.to, _ = open_account(self.receiver, "bureau", method="KES@york")
        self.receiver.must("account", "pays-out", "bureau")

    def send(self, key: str, amount: str = "20", wait_s: int = 40, **fields: object) -> Any:
        order = {"key": key, "to": self.to, "amount": amount, "mode": "atomic", "payee": {"name": "Bruno Otieno"}}
        return must(self.sender, "POST", f"/v1/accounts/amina/payments?wait_s={wait_s}", order | fields)

    def read(self, key: str) -> Any:
        return self.sender.get(f"/v1/accounts/amina/payments/{key}")

    def status(self, key: str) -> str | None:
        return self.read(key).get("status", {}).get("state")

    def once_back(self, key: str) -> Any:
        need(f"{key} to come back", lambda: self.read(key).get("return", {}).get("restored"), 60)
        return self.read(key)

    def cancel(self, key: str, query: str = "", token: str | None = None) -> int:
        return call(self.sender, "POST", f"/v1/accounts/amina/payments/{key}/cancel{query}", None, token)[0]

    def clerk(self, payment: Any, step: str, **body: str) -> int:
        return self.receiver.api("POST", f"/v1/accounts/bureau/remittances/{payment['id']}/{step}", body)[0]
