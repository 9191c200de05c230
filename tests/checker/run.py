"""One machine's run, step by step. Run again, it carries on from the step that it was in."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass
from decimal import ROUND_DOWN, Decimal

import doomed
import observer
import screening
import streams
import terms
from caps import overfill, serve_sink
from connectors import Connectors
from customers import Customers
from faults import Faults
from firms import Firms
from machine import Machine
from market import Market
from merchants import Merchants, finish_refunds
from orders import Orders, order_id
from plan import ACCOUNT, ACCOUNTS, CAPITAL, CENT, NOBODY, OPENING_BALANCES, Node, worth
from steps import Steps
from upgrade import upgrade
from web import RETRY_S, call, get, path_of
from webhooks import Webhooks

# How long a step may take once no fault is in force, and how long a machine is waited for.
STEP_S = 120
ABSENCE_S = 300
LINGER_S = 3
REPLAYS = 300
STEPS_BEFORE_TRAFFIC = 2
# Dollars that cover a node's two probes and their fees.
PROBES_COST = 10
# With quiet spells: how long traffic runs and rests, and how many times rarer faults are at rest.
BUSY_S, QUIET_S, RARER = 15, 55, 10


@dataclass(frozen=True)
class Load:
    seconds: float
    rate: float
    fault_gap_s: float
    quiet: bool
    pieces: bool


class Run:
    def __init__(self, machine: Machine, load: Load) -> None:
        self._machine, self._load = machine, load
        self._market = Market(machine)
        self._orders = Orders(machine)
        self._customers = Customers(machine, self._orders)
        self._firms = Firms(machine, trusts_pieces=load.pieces)
        self._steps = Steps(machine)
        self._connectors = Connectors(machine, dawdles=load.quiet)
        self._webhooks = Webhooks(machine)
        self._gap_s = load.fault_gap_s * machine.plan.drivers

    async def run(self) -> None:
        machine = self._machine
        machine.processes.write_files(machine.plan)
        if self._load.quiet:
            machine.processes.make_disks_hangable()
        await self._steps.listen()
        await machine.proxies.listen(machine.plan, machine.index)
        for serve, ports in ((serve_sink, machine.plan.sink_ports), (self._webhooks.serve, machine.plan.webhook_ports)):
            await asyncio.start_server(serve, machine.plan.hosts[machine.index], ports[machine.index])
        try:
            for process in machine.own:
                machine.processes.start(process)
            async with asyncio.TaskGroup() as group:
                background = [
                    machine.processes.watch(),
                    observer.sample_own_lag(machine),
                    doomed.watch(machine),
                    self._firms.serve(),
                    *(link.run() for link in self._connectors.links),
                    *(self._market.feed(node) for node in machine.nodes if node.maker),
                    *(observer.sample_node(machine, node) for node in machine.honest),
                    *(screening.review(machine, node) for node in machine.honest),
                    *(streams.follow(machine, node) for node in machine.honest),
                    *(observer.sample_hub(machine, hub) for hub in machine.hubs),
                ]
                tasks = [group.create_task(work) for work in background]
                self._customers.resume()
                await (self._await_doom() if machine.index == machine.plan.doomed else self._take_steps())
                for task in tasks:
                    task.cancel()
        finally:
            machine.processes.kill_all()

    async def _await_doom(self) -> None:
        self._steps.done = STEPS_BEFORE_TRAFFIC
        await self._machine.within(ABSENCE_S, "another machine", self._steps.wait_for_all())
        await asyncio.sleep(self._load.seconds * doomed.LIFE_SHARE)

    async def _take_steps(self) -> None:
        machine = self._machine
        steps = {
            "opening": self._open,
            "filling the caps": self._fill_caps,
            "traffic": self._traffic,
            "the last answers": self._last_answers,
            "payments after the faults": self._probe,
            "paying everyone out": self._pay_out,
            "reading the books": self._read,
        }
        for name, step in list(steps.items())[self._steps.done :]:
            await machine.within(ABSENCE_S, "another machine", self._steps.wait_for_all())
            print(time.strftime("%H:%M:%S"), name, flush=True)
            extra = self._load.seconds if name == "traffic" else 0
            await machine.within(STEP_S + extra, name, step())
            await self._steps.advance(name)
        if len(machine.plan.hosts) > 1:
            # Others may still need this machine's hubs and mirrors, or may have left already.
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._steps.wait_for_all(), STEP_S)
            await asyncio.sleep(LINGER_S)

    async def _open(self) -> None:
        await _each(self._machine.nodes, lambda n: self._add_capital(n, "opening"))
        await _each(self._machine.nodes, self._fund_customer)
        await _each(self._machine.nodes, self._wait_until_linked)

    async def _fund_customer(self, node: Node) -> None:
        ledger = self._machine.ledger
        for method in node.methods:
            key = f"{node.name} wallet {method}"
            await ledger.deposit(node.wallet.public, Decimal(0), method, key)
        for account, dollars in OPENING_BALANCES.items():
            await self._deposit(node, account, "opening", dollars)

    async def _deposit(self, node: Node, account: str, key: str, dollars: int) -> None:
        body = {"key": key, "amount": worth(dollars, node.home), "method": node.home, "memo": account}
        order = {"id": order_id(node.name, account, key), "node": node.name, "account": account}
        await self._customers.place([[order | {"type": "deposit", "body": body}]])

    async def _add_capital(self, node: Node, occasion: str) -> None:
        for method in node.methods:
            key = f"{node.name} {occasion} {method}"
            amount = worth(CAPITAL, method)
            await self._machine.ledger.deposit(node.key.public, amount, method, key)

    async def _wait_until_linked(self, node: Node) -> None:
        wanted = {
            "lanes_funded": len(node.lanes),
            "known_nodes": len(self._machine.plan.nodes),
        }
        while not wanted.items() <= (await get(node, "/v1/status")).items():
            await asyncio.sleep(RETRY_S)
        for account in OPENING_BALANCES:
            while not (await get(node, path_of(account)))["balances"]:
                await asyncio.sleep(RETRY_S)

    async def _fill_caps(self) -> None:
        machine = self._machine
        await _each(machine.honest, lambda n: observer.try_wrong_tokens(machine, n))
        await _each(machine.honest, lambda node: overfill(machine, node))
        await _each(machine.honest, screening.screen)
        await self._firms.open()

    async def _traffic(self) -> None:
        machine, orders = self._machine, self._orders
        began = [event["t"] for event in machine.record.earlier_of("traffic")] or [time.time()]
        machine.record.add("traffic")
        until = began[0] + self._load.seconds
        self._market.stalling = self._webhooks.moody = True
        await _each(machine.honest, lambda node: terms.set_fee(machine, node))
        # So that even a short run has refunds to check.
        for node in machine.honest:
            await self._customers.place(
                [[orders.deposit(node, NOBODY)], [orders.payout_to_a_node(node, ACCOUNT, NOBODY)]]
            )
        merchants = Merchants(machine, orders, self._customers)
        if self._load.quiet:
            await self._trade_in_spells(merchants, until)
        else:
            faults = Faults(machine, self._market)
            work = self._trade(merchants, until), faults.deal(self._gap_s, until), upgrade(machine, faults, until)
            await self._changing_terms(asyncio.gather(*work))
        self._market.stalling = self._webhooks.moody = False
        machine.record.add("commit bytes", **{way: machine.proxies.bytes_to[way] for way in ("gateway", "mirror")})

    async def _trade(self, merchants: Merchants, until: float) -> None:
        offer = self._customers.offer(self._load.rate, until)
        await asyncio.gather(offer, merchants.trade(until), self._connectors.trade(until), self._firms.trade(until))

    async def _changing_terms(self, work: Awaitable[object]) -> None:
        machine, changes = self._machine, (terms.raise_ceiling, terms.shut_and_reopen)
        async with asyncio.TaskGroup() as group:
            operators = [group.create_task(change(machine, node)) for change in changes for node in machine.honest]
            await work
            for operator in operators:
                operator.cancel()

    async def _trade_in_spells(self, merchants: Merchants, until: float) -> None:
        """Long outages begin under traffic, and end while every lane is idle. Terms change only in the first spell."""
        faults = Faults(self._machine, self._market)
        async with asyncio.TaskGroup() as group:
            group.create_task(self._change_terms_once())
            while (began := time.time()) < until - BUSY_S:
                rest = began + BUSY_S
                group.create_task(self._trade(merchants, rest))
                group.create_task(faults.spoil_mirror_in_takeover())
                group.create_task(faults.deal_outages(rest))
                group.create_task(faults.deal(self._gap_s, rest))
                await asyncio.sleep(BUSY_S)
                group.create_task(faults.deal(self._gap_s * RARER, rest + QUIET_S))
                await asyncio.sleep(QUIET_S)

    async def _change_terms_once(self) -> None:
        await self._changing_terms(asyncio.sleep(BUSY_S))
        await _each(self._machine.honest, lambda node: terms.reopen(self._machine, node))

    async def _last_answers(self) -> None:
        await _each(self._machine.honest, lambda node: terms.reopen(self._machine, node))
        await _each(self._machine.honest, lambda n: self._add_capital(n, "closing"))
        await self._customers.finish()
        await _each(self._machine.honest, _wait_until_idle)

    async def _fund_probes(self, node: Node) -> None:
        """A busy customer may have spent all it had, and would rightly be refused."""
        needed = worth(PROBES_COST, node.home)
        if await _balance(node) < needed:
            await self._deposit(node, ACCOUNT, "probes", PROBES_COST)
        while await _balance(node) < needed:
            await asyncio.sleep(RETRY_S)

    async def _probe(self) -> None:
        await _each(self._machine.honest, self._fund_probes)
        honest = self._machine.plan.honest
        probes = [
            [self._orders.probe(node, honest[honest.index(node) - away])]
            for node in self._machine.honest
            for away in (1, 2)
        ]
        await self._customers.place(probes)
        await asyncio.gather(self._connectors.probe(), self._firms.finish())
        await _each(self._machine.honest, finish_refunds)
        await _each(self._machine.honest, screening.wait_until_decided)
        await self._customers.finish()

    async def _pay_out(self) -> None:
        """Moves every balance to the hubs, then asks again for old orders after a crash."""
        machine, customers = self._machine, self._customers
        await customers.finish()
        await _each(machine.honest, _wait_until_idle)
        await _each(machine.honest, lambda node: _bear_lost_packets(machine, node))
        await _each(machine.honest, self._empty_accounts)
        await customers.finish()
        for node in machine.honest:
            await machine.processes.stop(node)
            machine.processes.start(node)
        names = {node.name for node in machine.honest}
        ended = [order for order in customers.ended if order["node"] in names]
        again = machine.draws("replays").sample(ended, min(REPLAYS, len(ended)))
        await asyncio.gather(*map(customers.until_final, again))
        await _each(machine.honest, _wait_until_captured)

    async def _empty_accounts(self, node: Node) -> None:
        for account in ACCOUNTS:
            for row in (await get(node, path_of(account)))["balances"]:
                amount = Decimal(row["balance"]).quantize(CENT, ROUND_DOWN)
                if amount and row["method"] in node.methods:
                    payout = self._orders.payout(node, account, amount, row["method"], node.wallet)
                    await self._customers.place([[payout | {"probe": True}]])

    async def _read(self) -> None:
        machine = self._machine
        await _each(machine.honest, lambda node: observer.read_books(machine, node, self._webhooks))
        await asyncio.gather(*(observer.read_hub(machine, hub) for hub in machine.hubs))


async def _each(nodes: Iterable[Node], work: Callable[[Node], Awaitable[None]]) -> None:
    await asyncio.gather(*map(work, nodes))


async def _balance(node: Node) -> Decimal:
    rows = (await get(node, path_of(ACCOUNT)))["balances"]
    return sum((Decimal(row["balance"]) for row in rows if row["method"] == node.home), Decimal(0))


async def _wait_until_idle(node: Node) -> None:
    counts = ("pending_payments", "pending_payouts", "bundles_in_flight", "bundles_overdue")
    while any(map((await get(node, "/v1/status")).get, counts)):
        await asyncio.sleep(RETRY_S)


async def _bear_lost_packets(machine: Machine, node: Node) -> None:
    """What was fulfilled too late stays reserved against its account until the operator decides."""
    for account in ACCOUNTS:
        for row in (await get(node, path_of(account)))["balances"]:
            if Decimal(row["lost"]):
                machine.record.add(
                    "lost sum", node=node.name, account=account, method=row["method"], amount=row["lost"]
                )
            order = {"key": f"{row['method']} {row['lost']}", "method": row["method"], "amount": row["lost"]}
            request = f"POST {path_of(account)}/lost"
            while Decimal(row["lost"]) and (await call(node, request, order | {"charge": False})).status != 204:
                await asyncio.sleep(RETRY_S)


async def _wait_until_captured(node: Node) -> None:
    while any(
        Decimal(lane["earned"]) - Decimal(lane["hold_in"]["captured"]) >= CENT
        for lane in observer.lane_rows(await get(node, "/v1/peers"))
    ):
        await asyncio.sleep(RETRY_S)
