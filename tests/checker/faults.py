"""Faults and hostile acts, dealt from a shuffled deck so that even a short run has each kind."""

import asyncio
import contextlib
import functools
import shutil
import signal
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Sequence
from dataclasses import dataclass
from decimal import Decimal
from typing import Any

from hostile import Hostile
from machine import Machine
from market import Market
from plan import CAPITAL, Family, Node, Process, asset_of, hub_of, worth
from takeovers import Takeovers
from web import RETRY_S, call, get

# Ranges of seconds, and their weights.
LENGTHS = {(0.1, 2.5): 70, (3.5, 5.5): 15, (6, 20): 15}
# Longer than any wait, hold-down or memory of a process.
OUTAGE_S = (46, 55)
OUTAGES_AT_ONCE = 4
RESYNC_S = 90
DISKS = ("empty", "old", "damaged")
OLD_S = 2
# Longer than a commit waits before its journal counts as stalled, and than a busy lane's credit lasts.
STALL_S, BROKE_S = 1.5, 6
# Longer than a round runs before it commits as it goes.
STUTTER_S = 0.005


@dataclass(frozen=True)
class Card:
    """A kind of fault, which is given one of `targets` and the seconds that it lasts."""

    name: str
    targets: Sequence[Process]
    act: Callable[[Any, float], Awaitable[None]]
    spoils_a_copy: bool = False
    takes_mirrors: bool = False
    takes_pair: bool = False

    def taken(self, target: Process) -> set[Process]:
        """The processes that no other fault may have meanwhile."""
        return {target, *(target.mirrors if self.takes_mirrors else []), *(target.pair if self.takes_pair else [])}


class Faults:
    def __init__(self, machine: Machine, market: Market) -> None:
        self._machine, self._processes = machine, machine.processes
        self._rng = machine.draws("faults")
        self._busy: set[Process] = set()
        self._spoilt: set[Family] = set()
        self._family = {process: family for family in machine.plan.families for process in family.fragile}
        self._takeovers = Takeovers(machine, self.alone)
        self._undealt: list[Card] = []
        self._cards = self._deck(Hostile(machine, market))

    def _deck(self, hostile: Hostile) -> list[Card]:
        machine = self._machine
        cheats = [node for node in machine.nodes if node.hostile]
        cards = [Card(name, cheats, act) for name, act in hostile.acts().items()]
        cards.append(Card("blackout", machine.honest, self._blackout))
        cards.append(Card("short", machine.honest, self._short))
        cards.append(Card("broke", machine.honest, self._broke))
        cards.append(Card("stutter", machine.honest, self._stutter))
        cards.append(Card("terminate", machine.honest, self._terminate))
        gateways = [p for p in machine.own if p.role == "gateway"]
        cards += [Card(name, gateways, act) for name, act in self._takeovers.gateway_acts().items()]
        cards.append(Card("garble gateway", gateways, hostile.garble))
        for role in ("node", "hub", "mirror"):
            targets = [p for p in machine.own if p.role == role and p not in cheats]
            fragile = [p for p in targets if p in self._family]
            cards += [
                Card(f"kill {role}", targets, self._kill),
                Card(f"pause {role}", targets, self._pause),
                Card(f"cut {role}", targets, self._cut),
            ]
            for disk in DISKS:
                act = functools.partial(self._bad_disk, disk)
                cards.append(Card(f"{disk} disk {role}", fragile, act, True))
            if role != "mirror":
                single = [p for p in targets if not p.pair]
                cards.append(Card(f"twin {role}", [p for p in single if p in fragile], self._twin, True))
                cards.append(Card(f"cut both mirrors of {role}", single, self._cut_mirrors))
                firsts = [p for p in targets if p.pair[:1] == [p] and set(p.pair) <= set(machine.own)]
                acts = self._takeovers.acts().items()
                cards += [Card(f"{name} {role}", firsts, loss, takes_pair=True) for name, loss in acts]
                near = [p for p in targets if set(p.mirrors) <= set(machine.own)]
                cards.append(Card(f"kill both mirrors of {role}", near, self._kill_mirrors, takes_mirrors=True))
        return [card for card in cards if card.targets]

    def _outages(self) -> list[Card]:
        acts = {"kill": self._kill, "pause": self._pause, "cut": self._cut, "hung disk of": self._processes.hang_disk}
        own = [p for p in self._machine.own if p not in self._machine.plan.hostile]
        return [
            Card(f"long {name} {role}", [p for p in own if p.role == role], act)
            for name, act in acts.items()
            for role in ("node", "hub", "mirror")
        ]

    async def deal_outages(self, until: float) -> None:
        """Starts a few long faults by then, one of them a hung disk."""
        cards = self._rng.sample(self._outages(), len(self._outages()))
        cards.insert(0, cards.pop(next(at for at, card in enumerate(cards) if "hung" in card.name)))
        gap_s = (until - time.time()) / (OUTAGES_AT_ONCE + 1)
        async with asyncio.TaskGroup() as running:
            for _ in range(OUTAGES_AT_ONCE):
                await asyncio.sleep(gap_s)
                if card := next(filter(self._free_targets, cards), None):
                    cards.remove(card)
                    target = self._rng.choice(self._free_targets(card))
                    running.create_task(self._play(card, target, self._rng.uniform(*OUTAGE_S)))

    async def spoil_mirror_in_takeover(self) -> None:
        """The mirror gets its bad disk while an instance is being lost."""
        firsts = [
            p for p in self._machine.own if p.pair[:1] == [p] and {*p.pair, p.mirrors[0]} <= set(self._machine.own)
        ]
        if not (firsts := [p for p in firsts if p.mirrors[0] in self._family]):
            return
        first, (name, lose) = self._rng.choice(firsts), self._rng.choice(list(self._takeovers.losing_acts().items()))
        disk, mirror = self._rng.choice(DISKS), first.mirrors[0]

        async def spoil() -> None:
            async with self.alone([mirror]):
                self._machine.record.add(
                    "fault", fault=f"{disk} disk mirror in a takeover", target=mirror.name, seconds=0
                )
                await self._bad_disk(disk, mirror, self._rng.random())
                self._machine.record.add("fault over", target=mirror.name)

        async with self.alone(first.pair), asyncio.TaskGroup() as group:
            group.create_task(spoil())
            # An old disk is put back only once it has aged.
            await asyncio.sleep(self._rng.random() + (OLD_S - 0.5 if disk == "old" else 0))
            self._machine.record.add("fault", fault=f"{name} {first.role}", target=first.name, seconds=0)
            await lose(first, 0)
            self._machine.record.add("fault over", target=first.name)

    async def deal(self, gap_s: float, until: float) -> None:
        """Starts a fault about every `gap_s`. They overlap, and all end soon after `until`."""
        deck = self._undealt
        async with asyncio.TaskGroup() as running:
            while self._cards and (left := until - time.time()) > 0:
                if not any(map(self._free_targets, deck)):
                    fresh = [card for card in self._cards if card not in deck]
                    deck += self._rng.sample(fresh, len(fresh))
                if card := next(filter(self._free_targets, deck), None):
                    deck.remove(card)
                    target = self._rng.choice(self._free_targets(card))
                    running.create_task(self._play(card, target, self._length(left)))
                await asyncio.sleep(min(left, gap_s * self._rng.uniform(0.5, 1.5)))

    def _length(self, left: float) -> float:
        """Most faults are brief. Some end just as a packet expires, and some outlast it."""
        span = self._rng.choices(list(LENGTHS), list(LENGTHS.values()))[0]
        return min(left, self._rng.uniform(*span))

    def _free_targets(self, card: Card) -> list[Process]:
        free = [target for target in card.targets if not card.taken(target) & self._busy]
        if card.spoils_a_copy:
            return [t for t in free if self._family[t] not in self._spoilt]
        return free

    def _play(self, card: Card, target: Process, seconds: float) -> Coroutine[Any, Any, None]:
        """Takes its processes at once, since several may be dealing."""
        spoilt = {self._family[target]} if card.spoils_a_copy else set()
        self._spoilt |= spoilt
        self._busy |= card.taken(target)
        self._machine.record.add("fault", fault=card.name, target=target.name, seconds=seconds)

        async def play() -> None:
            await card.act(target, seconds)
            self._machine.record.add("fault over", target=target.name)
            self._busy -= card.taken(target)
            self._spoilt -= spoilt

        return play()

    @contextlib.asynccontextmanager
    async def alone(self, processes: list[Process]) -> AsyncIterator[None]:
        while self._busy.intersection(processes):
            await asyncio.sleep(RETRY_S)
        self._busy.update(processes)
        yield
        self._busy.difference_update(processes)

    async def _kill(self, target: Process, seconds: float) -> None:
        await self._processes.stop(target)
        await asyncio.sleep(seconds)
        self._processes.start(target)

    async def _terminate(self, target: Process, _seconds: float) -> None:
        await self._processes.stop(target, signal.SIGTERM)
        self._processes.start(target)

    async def _blackout(self, first: Process, seconds: float) -> None:
        """Kills at once every process that no other fault has."""
        others = [p for p in self._machine.own if p not in self._busy]
        self._busy.update(others)
        await asyncio.gather(*(self._kill(p, min(seconds, 1)) for p in [first, *others]))
        self._busy.difference_update(others)

    async def _pause(self, target: Process, seconds: float) -> None:
        self._processes.send(target, signal.SIGSTOP)
        await asyncio.sleep(seconds)
        self._processes.send(target, signal.SIGCONT)

    async def _cut(self, target: Process, seconds: float) -> None:
        """Stops one direction or both. What was on its way arrives late, or never."""
        outward, inward = self._rng.choice([(True, True), (True, False), (False, True)])

        def flows(source: Process, sink: Process) -> bool:
            return (outward and source is target) or (inward and sink is target)

        with self._machine.proxies.held(flows):
            await asyncio.sleep(seconds)
            if self._rng.random() < 0.5:
                self._machine.proxies.reset(flows)

    async def _stutter(self, target: Process, seconds: float) -> None:
        """Stretches the rounds that it lands in, and then kills the node."""
        until = time.time() + seconds
        while time.time() < until:
            await self._pause(target, STUTTER_S * self._rng.uniform(1, 4))
            await asyncio.sleep(STUTTER_S * self._rng.random())
        await self._kill(target, 0)

    async def _kill_mirrors(self, target: Process, seconds: float) -> None:
        await asyncio.gather(*map(self._processes.stop, target.mirrors))
        await self._leave_unmirrored(target, seconds)
        for mirror in target.mirrors:
            self._processes.start(mirror)

    async def _cut_mirrors(self, target: Process, seconds: float) -> None:
        """The mirrors, which may be on other machines, go silent. Their connections may break too.

        A gateway still takes the commits, and can bring them nowhere.
        """

        def flows(source: Process, sink: Process) -> bool:
            return source in (target, target.gateway) and sink in target.mirrors

        with self._machine.proxies.held(flows):
            if self._rng.random() < 0.5:
                self._machine.proxies.reset(flows)
            await self._leave_unmirrored(target, seconds)

    async def _leave_unmirrored(self, target: Process, seconds: float) -> None:
        since = time.time()
        await asyncio.sleep(max(seconds, STALL_S))
        self._machine.record.add("unmirrored", process=target.name, since=since)

    async def _broke(self, node: Node, seconds: float) -> None:
        """Takes all of the node's free money and its income too, so that its lanes starve."""
        until = time.time() + max(seconds, BROKE_S)
        while time.time() < until:
            await self._machine.ledger.drain(node.key.public, hub_of(node.home), asset_of(node.home), share=Decimal(1))
            await asyncio.sleep(RETRY_S)
        await self._refill(node)

    async def _short(self, node: Node, seconds: float) -> None:
        """Takes the node's free money out of its hub, and later pays new capital in."""
        await self._machine.ledger.drain(node.key.public, hub_of(node.home), asset_of(node.home))
        await asyncio.sleep(seconds)
        await self._refill(node)

    async def _refill(self, node: Node) -> None:
        key = f"{node.name} refill {time.time()}"
        await self._machine.ledger.deposit(node.key.public, worth(CAPITAL, node.home), node.home, key)

    async def _bad_disk(self, disk: str, target: Process, seconds: float) -> None:
        if disk == "old":
            await self._processes.back_up(target)
            await asyncio.sleep(OLD_S)
        await self._processes.stop(target)
        if disk == "damaged":
            self._damage(target)
        elif disk == "old":
            self._processes.put_back(target)
        else:
            shutil.rmtree(self._processes.disk(target), ignore_errors=True)
        await asyncio.sleep(seconds)
        await self._restore(target)

    async def _twin(self, target: Process, seconds: float) -> None:
        """Clients go on asking the older copy, which must confirm nothing once it is fenced."""
        await self._processes.run_with_twin(target, seconds)
        await self._restore(target)

    def _damage(self, target: Process) -> None:
        """Flips a bit in the first block of each log file."""
        for path in self._processes.disk(target).glob("journal-*"):
            content = bytearray(path.read_bytes())
            if content:
                content[self._rng.randrange(64)] ^= 1 << self._rng.randrange(8)
                path.write_bytes(content)

    async def _restore(self, target: Process) -> None:
        """Starts `target`. If other copies may be spoilt next, waits until it is whole."""
        family = self._family[target]
        if set(family.mirrors) <= set(family.fragile):
            what = f"catching up after the bad disk of {target.name}"
            await self._machine.within(RESYNC_S, what, self._resync(family, target))
        else:
            self._processes.start(target)

    async def _resync(self, family: Family, target: Process) -> None:
        nodes = [client for client in family.clients if isinstance(client, Node)]
        try:
            # Until a node has seen the mirror go, its `caught_up` speaks of the old disk.
            for node in nodes if target.role == "mirror" else []:
                while await _counts_on(node, target):
                    await asyncio.sleep(RETRY_S)
        finally:
            self._processes.start(target)
        for node in nodes:
            await get(node, "/v1/status")
            while not all(m["caught_up"] for m in (await _mirrors(node)).values()):
                await asyncio.sleep(RETRY_S)


async def _counts_on(node: Node, mirror: Process) -> bool:
    """A start that has yet to read the journal checks no token, and knows nothing of the mirror's disk."""
    reply = await call(node, "GET /v1/journal", holder="reader")
    if reply.status != 200:
        return b"can check no token" not in reply.content
    return any(m["key"] == mirror.key.public and m["connected"] for m in reply.json()["mirrors"])


async def _mirrors(node: Node) -> dict[str, Any]:
    return {m["key"]: m for m in (await get(node, "/v1/journal"))["mirrors"]}
