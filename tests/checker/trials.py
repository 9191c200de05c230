"""Trials that need a network in one exact state. They get a small, quiet one of their own."""

import asyncio
import itertools
import json
import time
from decimal import Decimal

from caps import send_packet
from machine import Machine
from market import Market
from observer import history
from plan import ACCOUNT, CAPITAL, HOLD, LARGEST_PACKET, OPENING_BALANCES, Node, Process, asset_of, hub_of, worth
from record import Event
from slips import Slips
from web import CUSTOMER, RETRY_S, call, get, insist, json_line

TRIAL_NODES = 6
TRIAL_S = 120
PAYMENT_S = 30
# How long a payment that must not get through is given to do so.
REFUSAL_S = 2

SWAP_DOLLARS = 10
LIE = Decimal("1.1")

DUST, DUST_ALLOWANCE, DUST_BATCH = "0.0009", 10_000, 500

# A copy may lag by a second, and a batch tells of it only after the next commit.
AGEING_S = 4

# A journal counts as stalled after 1 s, and a payment as part of a backlog after 2 s.
STALLED_S, BACKLOG = 2.5, 100


class Trials:
    def __init__(self, machine: Machine) -> None:
        self._machine, self._processes = machine, machine.processes
        self._market = Market(machine)
        self._keys = (f"trial-{number}" for number in itertools.count())
        nodes = {node.name: node for node in machine.nodes}
        self._makers = [node for node in machine.nodes if node.maker]
        # The first two are peers that hold shillings. The third is left out of their way.
        self._sender, self._receiver, self._loner = nodes["node2"], nodes["node5"], nodes["node3"]
        self._began = time.time()

    async def run(self) -> None:
        machine = self._machine
        print(time.strftime("%H:%M:%S"), "trials", flush=True)
        self._processes.write_files(machine.plan)
        await machine.proxies.listen(machine.plan, machine.index)
        self._market.lies[self._makers[1]] = LIE
        feeds = [asyncio.create_task(self._market.feed(maker)) for maker in self._makers]
        try:
            await machine.within(TRIAL_S, "the opening of the trials", self._open())
            await asyncio.gather(
                machine.within(TRIAL_S, "the trial of makers", self._makers_join()),
                machine.within(TRIAL_S, "the trial of old copies", self._old_copies()),
            )
            await machine.within(TRIAL_S, "the trial of a stall", self._stall())
            await asyncio.gather(
                machine.within(TRIAL_S, "the trial of dust", self._dust()),
                machine.within(TRIAL_S, "the trial of lending", self._lending()),
                machine.within(TRIAL_S, "the trial of slips", Slips(machine, self._loner).run()),
            )
        finally:
            for feed in feeds:
                feed.cancel()
            self._processes.kill_all()

    async def _open(self) -> None:
        for process in self._machine.own:
            if process.role != "node":
                self._processes.start(process)
        await asyncio.gather(*map(self._fund, self._machine.nodes))
        for node in (self._makers[0], self._sender, self._receiver, self._loner):
            self._processes.start(node)
        await self._credit(self._sender, OPENING_BALANCES[ACCOUNT])

    async def _fund(self, node: Node) -> None:
        for method in node.methods:
            await self._machine.ledger.deposit(node.key.public, worth(CAPITAL, method), method, next(self._keys))

    async def _credit(self, node: Node, amount: int) -> None:
        await insist(node, f"POST {CUSTOMER}/credits", {"key": next(self._keys), "amount": str(amount)})

    async def _pay(self, node: Node, body: Event) -> Event:
        body = {"key": next(self._keys), "timeout_s": PAYMENT_S} | body
        while (answer := await insist(node, f"POST {CUSTOMER}/payments?wait_s=2", body))["state"] == "pending":
            pass
        return dict(answer)

    async def _makers_join(self) -> None:
        """One maker, then a liar beside it, then a third that agrees with the first."""
        first, liar, third = self._makers
        sender, swaps = self._sender, {}
        swap = {"to": sender.methods[1], "amount": worth(SWAP_DOLLARS, sender.home)}
        swaps["with a minimum"] = await self._pay(sender, swap | {"minimum": worth(1, sender.methods[1])})
        swaps["alone"] = await self._pay(sender, swap | {"timeout_s": REFUSAL_S})
        await self._trust([first.key.node_id])
        await self._processes.stop(sender)
        self._processes.start(sender)
        swaps["trusted"] = await self._pay(sender, swap)
        await self._trust([])
        await self._join(liar)
        swaps["contradicted"] = await self._pay(sender, swap | {"timeout_s": REFUSAL_S})
        await self._join(third)
        swaps["confirmed"] = await self._pay(sender, swap)
        self._machine.record.add("makers", swaps=swaps)

    async def _trust(self, makers: list[str]) -> None:
        await insist(self._sender, "PUT /v1/trusted-makers", {"makers": makers})

    async def _join(self, maker: Node) -> None:
        """Starts a maker, and waits until the sender holds its prices."""
        self._processes.start(maker)
        await insist(self._sender, "PUT /v1/subscriptions", {"makers": [maker.key.node_id]})
        while all(s["maker"] != maker.key.node_id for s in (await get(self._sender, "/v1/prices"))["snapshots"]):
            await asyncio.sleep(RETRY_S)

    async def _old_copies(self) -> None:
        """Puts a node's disk and one mirror's back, while the other mirror has moved on."""
        node, processes = self._loner, self._processes
        copies: list[Process] = [node, node.mirrors[0]]
        await self._credit(node, 1)
        for copy in copies:
            await processes.back_up(copy)
        confirmed = 1
        for _ in range(int(AGEING_S / RETRY_S)):
            await self._credit(node, 1)
            confirmed += 1
            await asyncio.sleep(RETRY_S)
        # After `tallow restore`, only the last second may go.
        await asyncio.sleep(1)
        for copy in copies:
            await processes.stop(copy)
            processes.put_back(copy)
        for copy in copies:
            processes.start(copy)
        while (code := processes.exit_code(node)) is None and (await call(node, "GET /ready")).status != 204:
            await asyncio.sleep(RETRY_S)
        if code is not None:
            processes.start_accepting_loss(node)
        kept = sum(Decimal(row["balance"]) for row in (await get(node, CUSTOMER))["balances"])
        await asyncio.to_thread(processes.restore, node, "--finish")
        self._machine.record.add("old copies", exit=code, confirmed=confirmed, kept=kept)

    async def _stall(self) -> None:
        """Kills both mirrors of a running node while its peer pays it, and then brings them back."""
        node, peer, processes = self._loner, self._makers[0], self._processes
        payment, cent = {"to": node.address(), "amount": "1"}, worth(0.01, peer.home)
        await self._credit(peer, 2 * BACKLOG)
        first = await self._pay(peer, payment)
        await asyncio.gather(*map(processes.stop, node.mirrors))
        backlog = [asyncio.create_task(self._pay(peer, payment)) for _ in range(BACKLOG)]
        await asyncio.sleep(STALLED_S)
        codes = {
            "its customer": (await send_packet(node, peer, cent))[0],
            "its peer": (await send_packet(peer, node, cent))[0],
        }
        credit = {"key": next(self._keys), "amount": "1"}
        status = (await call(node, f"POST {CUSTOMER}/credits", credit, patience=RETRY_S)).status
        early = sum(task.done() for task in backlog) + (status // 100 == 2)
        for mirror in node.mirrors:
            processes.start(mirror)
        states = [result["state"] for result in [first, *await asyncio.gather(*backlog)]]
        receipts = sum(["received" in entry async for entry in history(node)])
        self._machine.record.add("stall", codes=codes, early=early, states=states, receipts=receipts)

    async def _lending(self) -> None:
        """A node with no free money sends more than one lane holds, while its other hold lies unused."""
        node, peer, ledger = self._receiver, self._sender, self._machine.ledger
        hub, amount = hub_of(node.home), worth(LARGEST_PACKET, node.home)
        await self._credit(node, int(worth(2 * HOLD, node.home)))
        await ledger.drain(node.key.public, hub, asset_of(node.home), share=Decimal(1))
        # This minimum leaves nothing for a fee, so only the direct lane will do.
        body = {"to": peer.address(), "amount": amount, "minimum": amount}
        states = [(await self._pay(node, body))["state"] for _ in range(HOLD // LARGEST_PACKET + 2)]
        holds = await ledger.insist(hub, "holds")
        released = sum(Decimal(hold["released"]) for name, hold in holds if name["payer"] == node.key.public)
        self._machine.record.add("lending", states=states, released=released)

    async def _dust(self) -> None:
        """Spends a receiver's allowance and sends more. Then another node pays it a larger sum."""
        receiver, arrived = self._receiver, 0
        while arrived < DUST_ALLOWANCE:
            arrived += await self._send_dust(min(DUST_BATCH, DUST_ALLOWANCE - arrived), PAYMENT_S)
        await self._send_dust(DUST_BATCH, REFUSAL_S)
        other = self._makers[0]
        await self._credit(other, SWAP_DOLLARS)
        body = {"to": receiver.address(), "amount": "1", "minimum": worth(0.5, receiver.home)}
        payment = await self._pay(other, body)
        amounts = [Decimal(entry["received"]["delivered"]) async for entry in history(receiver) if "received" in entry]
        kept = sum(amount <= Decimal(DUST) for amount in amounts)
        seconds = time.time() - self._began
        self._machine.record.add("dust", kept=kept, larger=len(amounts) - kept, seconds=seconds, payment=payment)

    async def _send_dust(self, count: int, patience: float) -> int:
        """Gives how many payments of one batch were complete in time."""
        body = {"to": self._receiver.address(), "amount": DUST}
        lines = b"".join(json_line(body | {"key": next(self._keys)}) for _ in range(count))
        reply = await call(self._sender, f"POST {CUSTOMER}/batches", lines, ACCOUNT, patience)
        outcomes = map(json.loads, reply.content.split(b"\n")[:-1])
        return sum(outcome.get("payment", {}).get("state") == "complete" for outcome in outcomes)
