"""The network under test, worked out from the seed and the list of machines."""

import itertools
import random
from dataclasses import dataclass, field, replace
from decimal import Decimal
from functools import cached_property

from keys import Key

CENT = Decimal("0.01")
USD_PRICE = {
    "USD@york": Decimal(1),
    "EUR@york": Decimal("1.25"),
    "KES@nairobi": Decimal("0.008"),
}
METHODS = list(USD_PRICE)
HUBS = ["york", "nairobi"]
MAKERS = 2
NODES_PER_MIRROR_PAIR = 3
ACCOUNT = "customer"
SECOND, CAPPED, LEAVER = "second", "capped", "leaver"
# Always open, and with no ceiling. The operator changes the terms of the other two under traffic.
STEADY = (ACCOUNT, SECOND)
# It is paid only over STREAM, by its details or at its wallet address.
SHOP = "shop"
# One sends invoices and refunds, and the other gets the fees that SECOND pays.
BILLER, TILL = "biller", "till"
# Its invoices are paid in parts, through Open Payments.
STORE = "store"
SCREENED = "screened"
# BTP clients: one sends ILP packets, one answers them, and one is a STREAM receiver.
CLIENTS = ASKER, ANSWERER, WALLET = "asker", "answerer", "wallet"
# One sends remittances, and the other pays them out.
FIRM, BUREAU = "firm", "bureau"
ACCOUNTS = (*STEADY, CAPPED, LEAVER, SHOP, BILLER, TILL, STORE, SCREENED, FIRM, BUREAU, *CLIENTS)
SINK = "sink"
NOBODY = "nobody"
PLAIN, STANDBYS, DOOMED, TRIALS = "plain", "standbys", "doomed", "trials"

# In dollars. Holds are small beside the traffic, so that lanes are topped up all the time.
HOLD, CAP, LARGEST_PACKET = 2_000, 500, 100
HOSTILE_HOLD, HOSTILE_CAP = 300, 150
CAPITAL = 1_000_000
OPENING_BALANCES = {ACCOUNT: 200_000, SECOND: 50_000, LEAVER: 20_000, ASKER: 50_000, FIRM: 200_000}
BUDGET = 100_000
CEILING_STEP = 15
FIXED_FEE, FEE_PPM = 0.02, 1_000
# The share of its hold limits that a node with a capital may lock.
LOCKED_SHARE = Decimal("0.6")
POSITION_LIMIT, LOSS_BUDGET = 250_000, 10_000
PRICE_LIFE_MS = 2_000


def worth(dollars: float, method: str) -> Decimal:
    """So many dollars in `method`, at the opening price and to the cent."""
    return max(CENT, (Decimal(dollars) / USD_PRICE[method]).quantize(CENT))


def asset_of(method: str) -> str:
    return method.split("@")[0]


def hub_of(method: str) -> str:
    return method.split("@")[1]


@dataclass(eq=False)
class Process:
    """A node, hub, mirror or gateway."""

    name: str
    role: str
    key: Key
    machine: int
    host: str
    port: int
    mirrors: list["Process"] = field(default_factory=list, repr=False)
    spares: list["Process"] = field(default_factory=list, repr=False)
    gateway: "Process | None" = field(default=None, repr=False)
    # A gateway's mirrors, or a mirror's gateways.
    partners: list["Process"] = field(default_factory=list, repr=False)
    # Number 1 begins the journal, and so is the first primary.
    instance: int = 1
    # With standbys, every process that has this key. They all share the list.
    pair: list["Process"] = field(default_factory=list, repr=False)

    @property
    def instances(self) -> list["Process"]:
        return self.pair or [self]

    @property
    def committers(self) -> list["Process"]:
        """All that its commits may need."""
        gateways = [instance.gateway for instance in self.instances if instance.gateway]
        return [*self.instances, *self.mirrors, *self.spares, *gateways]

    @property
    def command(self) -> str:
        return "mirror" if self.role == "gateway" else self.role


@dataclass(eq=False)
class Node(Process):
    """A node, whose customers' home method is the first of `methods`."""

    methods: list[str] = field(default_factory=list)
    api_port: int = 0
    # Where its clients last found an instance that serves.
    serving_api: tuple[str, int] = ("", 0)
    hostile: bool = False
    capital: dict[str, Decimal] = field(default_factory=dict)
    lanes: list[tuple["Node", str]] = field(default_factory=list, repr=False)

    @property
    def home(self) -> str:
        return self.methods[0]

    @property
    def maker(self) -> bool:
        return len(self.methods) == len(METHODS)

    @property
    def api(self) -> tuple[str, int]:
        return self.host, self.api_port

    def apis_other_than(self, api: tuple[str, int]) -> list[tuple[str, int]]:
        return [instance.api for instance in self.pair if isinstance(instance, Node) and instance.api != api]

    @cached_property
    def wallet(self) -> Key:
        """The customers' own hub account, which payouts go to."""
        return Key(f"{self.key.label} wallet")

    def token(self, holder: str) -> str:
        return Key(f"{self.key.label} token {holder}").secret.hex()

    def address(self, account: str = ACCOUNT) -> str:
        return f"g.tallow.{self.key.node_id}.{self.home.replace('@', '.')}.{account}"

    def limits(self, peer: "Node", method: str) -> tuple[Decimal, Decimal]:
        """The hold limit and the cap that this node sets on a lane."""
        hold, cap = (HOSTILE_HOLD, HOSTILE_CAP) if peer.hostile else (HOLD, CAP)
        return worth(hold, method), worth(cap, method)


@dataclass(eq=False)
class Family:
    """Some mirrors and their clients. Only `fragile` ones get a bad disk, and one at a time."""

    clients: list[Process]
    mirrors: list[Process]
    fragile: list[Process]


class Plan:
    """Every process, lane and port. `hosts` lists each machine as HOST:FIRST_PORT."""

    def __init__(self, seed: int, nodes: int, hosts: list[str], form: str = PLAIN) -> None:
        self.seed, self.form = seed, form
        self._rng = random.Random(seed)
        self.hosts = [host.split(":")[0] for host in hosts]
        self._ports = [itertools.count(int(host.split(":")[1])) for host in hosts]
        self.step_ports = [next(ports) for ports in self._ports]
        self.sink_ports = [next(ports) for ports in self._ports]
        self.webhook_ports = [next(ports) for ports in self._ports]
        self.has_standbys = form in (STANDBYS, DOOMED)
        # The machines that have clients. A doomed one comes after them.
        self.drivers = len(hosts) - (form == DOOMED)
        self.doomed = self.drivers if form == DOOMED else None
        self.operator = Key(f"{seed} operator")
        self.hubs = {name: self._process(name, "hub", -1 - i) for i, name in enumerate(HUBS)}
        self.honest = [self._honest_node(i) for i in range(nodes)]
        self.hostile = [self._node(f"hostile{i}", nodes + i, METHODS, hostile=True) for i in range(1 + nodes // 12)]
        self.nodes = self.honest + self.hostile
        self._link_nodes()
        if form != TRIALS:
            self._set_capitals()
        self.families = self._families()
        mirrored = [*self.hubs.values(), *self.honest]
        standbys = [self._standby(process) for process in mirrored if self.has_standbys]
        self.gateways = self._gateways(mirrored) if form != TRIALS else []
        mirrors = dict.fromkeys(mirror for process in mirrored for mirror in process.mirrors + process.spares)
        self.processes: list[Process] = [*mirrors, *self.gateways, *self.hubs.values(), *self.nodes, *standbys]
        self.proxy_ports = {
            (dialler, target): next(self._ports[dialler.machine])
            for dialler in self.processes
            for dialled in self._dialled_by(dialler)
            for target in dialled.instances
        }

    def _place(self, name: str, machine: int) -> tuple[Key, int, str, int]:
        key = Key(f"{self.seed} {name}")
        return key, machine, self.hosts[machine], next(self._ports[machine])

    def _process(self, name: str, role: str, turn: int) -> Process:
        return Process(name, role, *self._place(name, turn % self.drivers))

    def _node(self, name: str, turn: int, methods: list[str], hostile: bool) -> Node:
        node = Node(name, "node", *self._place(name, turn % self.drivers))
        node.methods, node.hostile = methods, hostile
        node.api_port = next(self._ports[node.machine])
        node.serving_api = node.api
        return node

    def _honest_node(self, number: int) -> Node:
        first = number % len(METHODS)
        methods = METHODS[first:] + METHODS[:first]
        if number < MAKERS:
            return self._node(f"maker{number}", number, methods, hostile=False)
        # The makers' peers have a second method, which their customers swap into.
        count = 2 if number < MAKERS + len(METHODS) else 1
        return self._node(f"node{number}", number, methods[:count], hostile=False)

    def _link_nodes(self) -> None:
        """The first node of each method peers with the makers, and later ones with earlier ones."""
        makers, others = self.honest[:MAKERS], self.honest[MAKERS:]
        links = list(itertools.combinations(makers, 2))
        for number, node in enumerate(others):
            earlier = [other for other in others[:number] if other.home == node.home]
            near = self._rng.sample(earlier, min(2, len(earlier))) or makers
            links += [(node, peer) for peer in near]
        for number, node in enumerate(self.honest):
            links.append((node, self.hostile[number % len(self.hostile)]))
        for a, b in links:
            for method in a.methods:
                if method in b.methods:
                    a.lanes.append((b, method))
                    b.lanes.append((a, method))

    def _set_capitals(self) -> None:
        """Every other node may lock less than its hold limits add up to."""
        for node in self.honest[self.seed % 2 :: 2]:
            for method in node.methods:
                holds = sum(node.limits(peer, lane)[0] for peer, lane in node.lanes if lane == method)
                node.capital[method] = (holds * LOCKED_SHARE).quantize(CENT)

    def _families(self) -> list[Family]:
        """Hostile nodes have no mirrors, which would undo their old books."""
        groups: list[list[Process]] = [[hub] for hub in self.hubs.values()]
        for machine in range(len(self.hosts)):
            here = [node for node in self.honest if node.machine == machine]
            for start in range(0, len(here), NODES_PER_MIRROR_PAIR):
                groups.append([*here[start : start + NODES_PER_MIRROR_PAIR]])
        return [self._family(number, clients) for number, clients in enumerate(groups)]

    def _family(self, number: int, clients: list[Process]) -> Family:
        mirrors = [
            self._process(f"mirror{number}{side}", "mirror", clients[0].machine + away)
            for away, side in enumerate("ab", 1)
        ]
        spares = []
        # A doomed machine takes a mirror from every other family, and from the rest their primaries. With only two
        # mirrors, nothing could start between that loss and the spare's turn.
        if self.doomed is not None and (number + self.seed) % 2:
            name = f"mirror{number}c"
            mirrors.insert(0, Process(name, "mirror", *self._place(name, self.doomed)))
            spares.append(self._process(f"spare{number}", "mirror", clients[0].machine))
        # With a standby the data folder does not vote, and a mirror takes its place.
        if self.has_standbys:
            mirrors.append(self._process(f"mirror{number}d", "mirror", clients[0].machine))
        for client in clients:
            client.mirrors, client.spares = mirrors, spares
        if self.doomed is not None:
            # The loss spends the one bad copy that a journal allows.
            return Family(clients, mirrors, [])
        # Another copy may be spoilt only once the last is seen to be whole again. A hub does
        # not show that, and machines do not confer, so there it is always the same copy.
        if len(self.hosts) == 1 and clients[0].role == "node" and self.form != STANDBYS:
            return Family(clients, mirrors, clients + mirrors)
        same_copy = clients if (number + self.seed) % 2 else mirrors[:1]
        return Family(clients, mirrors, same_copy)

    def _standby(self, first: Process) -> Process:
        machine = first.machine if self.doomed is None or first.spares else self.doomed
        ports = self._ports[machine]
        second = replace(first, name=f"{first.name}-b", machine=machine, host=self.hosts[machine], port=next(ports))
        (first if machine == self.doomed else second).instance = 2
        if isinstance(second, Node):
            second.api_port = next(ports)
        first.pair += [first, second]
        return second

    def _gateways(self, mirrored: list[Process]) -> list[Process]:
        """Each machine has one, which two journals in three use."""
        gateways = [Process(f"gateway{m}", "gateway", *self._place(f"gateway{m}", m)) for m in range(len(self.hosts))]
        for user in (i for number, process in enumerate(mirrored, self.seed) if number % 3 for i in process.instances):
            gateway = user.gateway = gateways[user.machine]
            for mirror in user.mirrors + user.spares:
                if mirror not in gateway.partners:
                    gateway.partners.append(mirror)
                    mirror.partners.append(gateway)
        return gateways

    def _dialled_by(self, process: Process) -> list[Process]:
        journal = [*process.mirrors, *process.spares, *process.partners, *filter(None, [process.gateway])]
        if not isinstance(process, Node):
            return journal
        hubs = [self.hubs[hub_of(method)] for method in process.methods]
        peers = [peer for peer, _ in process.lanes]
        return list(dict.fromkeys([*journal, *hubs, *peers]))
