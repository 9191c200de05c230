"""A node with a standby, three mirrors and a spare goes from the previous release to this version under load, and loses nothing.

The processes are upgraded in three orders, and the primary is killed after each step, so that takeovers meet mirrors
and logs of both versions. With --control all begin on this version.
"""

import time
from pathlib import Path

from journal_rig import Credits, Instance, Process, Site, run
from operators import Network, need
from programs import PREVIOUS_RELEASE

ORDERS = [[0, 1, 2, 3, 5, 4], [4, 0, 5, 3, 2, 1], [1, 5, 3, 2, 4, 0]]


def upgrade(net: Network, site: Site, order: list[int], old: Path, new: Path) -> tuple[int, float]:
    instances = [site.primary, *site.standbys]
    processes = [*site.mirrors, *site.spares, *instances]
    programs, credits = dict.fromkeys(processes, old), Credits(instances)

    def restart(process: Process) -> None:
        process.kill()
        net.binary = programs[process]
        process.start()

    def is_well() -> bool:
        # The old version exits once the new has written to the journal.
        for instance in instances:
            if instance.process.poll() is not None:
                programs[instance] = new
                restart(instance)
        # So no new primary can count on an old standby. It is killed all the same.
        has_old = old != new and any(programs[it] == old for it in instances)
        primaries = (it for it in instances if it.is_ready() and it.is_mirrored())
        return any(it.can_take_over() or (has_old and programs[it] == new) for it in primaries)

    def settle() -> Instance:
        time.sleep(1)
        before = credits.confirmed
        need("a primary and its standby", lambda: is_well() and credits.confirmed > before + 5, 60)
        return next(it for it in instances if it.is_ready())

    credits.start()
    for process in (processes[place] for place in order):
        programs[process] = new
        restart(process)
        primary = settle()
        primary.kill()
        time.sleep(1)
        restart(primary)
        settle()
    credits.is_to_end = True
    credits.join()
    return credits.confirmed, settle_balance(instances)


def settle_balance(instances: list[Instance]) -> float:
    need("a primary", lambda: any(it.is_ready() for it in instances))
    return next(it for it in instances if it.is_ready()).balance()


def case(net: Network, control: bool) -> tuple[bool, str]:
    new = net.binary
    old = net.binary = new if control else PREVIOUS_RELEASE
    hub, seen = net.hub("york", "USD:2"), []
    for number, order in enumerate(ORDERS):
        net.binary = old
        seen.append(upgrade(net, Site(net, hub, f"n{number}", spares=1, standbys=1).start(), order, old, new))
    return any(confirmed != balance for confirmed, balance in seen), f"expected as much as was confirmed; seen: {seen}"


run(case)
