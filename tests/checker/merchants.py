"""Customers who ask to be paid: over STREAM, through Open Payments, under screening, and by invoices."""

import asyncio
import itertools
import time

import wallet
from customers import Customers
from machine import Machine
from observer import history
from orders import Orders
from plan import BILLER, SCREENED, SHOP, STORE, WALLET, Node, worth
from record import Event
from web import RETRY_S, call, get, insist, path_of

SALE_EVERY_S = 2
INVOICE_S = 4
RIVALS = 3


class Merchants:
    def __init__(self, machine: Machine, orders: Orders, customers: Customers) -> None:
        self._machine, self._orders, self._customers = machine, orders, customers
        self._rng = machine.draws("merchants")
        self._keys = (f"{machine.life}-{number}" for number in itertools.count())

    async def trade(self, until: float) -> None:
        kinds = (self._sell, self._bill, self._collect, self._screen)
        await asyncio.gather(*(kind(node, until) for kind in kinds for node in self._machine.honest))

    async def _sell(self, node: Node, until: float) -> None:
        while time.time() < until:
            details = await insist(node, f"POST {path_of(SHOP)}/spsp", b"")
            host, port = node.serving_api
            ways = [
                (SHOP, {"to": details["destination_account"], "shared_secret": details["shared_secret"]}),
                (SHOP, {"to": f"http://{host}:{port}/pay/{SHOP}"}),
                (WALLET, wallet.details(node, next(self._keys))),
            ]
            await self._customers.place([[self._orders.outside(node, *way)] for way in ways])
            await asyncio.sleep(SALE_EVERY_S)

    async def _screen(self, node: Node, until: float) -> None:
        while time.time() < until:
            is_deposit = self._rng.random() < 0.2
            order = self._orders.deposit(node, SCREENED) if is_deposit else self._orders.to_be_screened(node)
            await self._customers.place([[order]])
            await asyncio.sleep(SALE_EVERY_S)

    async def _open_invoice(self, node: Node, account: str) -> tuple[Event, float]:
        dollars = self._rng.uniform(1, 80)
        terms = {"key": next(self._keys), "amount": worth(dollars, node.home), "expires_in_s": INVOICE_S}
        return await insist(node, f"POST {path_of(account)}/invoices", terms), dollars

    async def _collect(self, node: Node, until: float) -> None:
        """Several payers share each invoice."""
        while time.time() < until:
            invoice, dollars = await self._open_invoice(node, STORE)
            await self._customers.place([[self._orders.chip_in(node, invoice, dollars)] for _ in range(RIVALS)])
            await asyncio.sleep(INVOICE_S)

    async def _bill(self, node: Node, until: float) -> None:
        """Several payers race for each invoice."""
        while time.time() < until:
            invoice, dollars = await self._open_invoice(node, BILLER)
            await self._customers.place([[self._orders.settle(node, invoice, dollars)] for _ in range(RIVALS)])
            while invoice["state"] == "open":
                await asyncio.sleep(RETRY_S)
                invoice = await get(node, f"{path_of(BILLER)}/invoices/{invoice['id']}")
            self._machine.record.add("invoice", node=node.name, invoice=invoice)
            await asyncio.gather(self._refund(node, invoice), asyncio.sleep(SALE_EVERY_S))

    async def _refund(self, node: Node, invoice: Event) -> None:
        """Asks twice at once, and then again. Unrefunded sales would cover a second refund."""
        request = f"POST {path_of(BILLER)}/receipts/{invoice['payment']}/refund"
        if invoice["state"] == "paid" and self._rng.random() < 0.6:
            for _ in range(2):
                await asyncio.gather(*(call(node, request, holder=BILLER, patience=SALE_EVERY_S) for _ in range(2)))


async def finish_refunds(node: Node) -> None:
    """Asks again for each refund that has failed or fallen short."""
    tries = [entry["sent"] async for entry in history(node, BILLER) if "sent" in entry]
    ended = {refund["order"]["memo"] for refund in tries if refund["state"] == "complete"}
    for memo in {refund["order"]["memo"] for refund in tries} - ended:
        request = f"POST {path_of(BILLER)}/receipts/{memo.removeprefix('refund of ')}/refund"
        while (await insist(node, request, b""))["state"] == "pending":
            await asyncio.sleep(RETRY_S)
