"""An operator who changes accounts' terms under traffic, and records what was in force."""

import asyncio
import time
from decimal import Decimal

from machine import Machine
from plan import CAPPED, CEILING_STEP, FEE_PPM, FIXED_FEE, LEAVER, SECOND, TILL, Node, worth
from web import get, insist, path_of

CEILING_EVERY_S = 2
OPEN_S, SHUT_S = (1, 5), (1.5, 4)
FREEZE = f"PUT {path_of(LEAVER)}/freeze"


async def set_fee(machine: Machine, node: Node) -> None:
    fee = {"fixed": {node.home: worth(FIXED_FEE, node.home)}, "share_ppm": FEE_PPM, "credit_to": TILL}
    await insist(node, f"PUT {path_of(SECOND)}/fee", fee)
    machine.record.add("fee", node=node.name)


async def raise_ceiling(machine: Machine, node: Node) -> None:
    """The account never spends, so it presses against each ceiling in turn."""
    earlier = [e["ceiling"] for e in machine.record.earlier_of("ceiling") if e["node"] == node.name]
    ceiling = max(map(Decimal, earlier), default=worth(CEILING_STEP, node.home))
    while True:
        await asyncio.sleep(CEILING_EVERY_S)
        rows = (await get(node, path_of(CAPPED)))["balances"]
        balance = sum(Decimal(row["balance"]) for row in rows if row["method"] == node.home)
        machine.record.add("capped", node=node.name, ceiling=ceiling, balance=balance)
        ceiling += worth(CEILING_STEP, node.home)
        machine.record.add("ceiling", node=node.name, ceiling=ceiling)
        await machine.record.sync()
        await insist(node, f"PUT {path_of(CAPPED)}", {"method": node.home, "ceiling": ceiling})


async def shut_and_reopen(machine: Machine, node: Node) -> None:
    """Closes an account, or freezes it."""
    rng = machine.draws(f"closings at {node.name}")
    while True:
        await asyncio.sleep(rng.uniform(*OPEN_S))
        if frozen := rng.random() < 0.4:
            await insist(node, FREEZE, {"frozen": True})
        else:
            machine.record.add("closing", node=node.name, account=LEAVER)
            await machine.record.sync()
            await insist(node, f"DELETE {path_of(LEAVER)}", b"")
        since = time.time()
        await asyncio.sleep(rng.uniform(*SHUT_S))
        machine.record.add("shut", node=node.name, frozen=frozen, since=since)
        await reopen(machine, node)


async def reopen(machine: Machine, node: Node) -> None:
    terms = {"method": node.home, "token": node.token(LEAVER), "reopen": True}
    await insist(node, f"PUT {path_of(LEAVER)}", terms)
    machine.record.add("reopened", node=node.name, account=LEAVER)
    await insist(node, FREEZE, {"frozen": False})
