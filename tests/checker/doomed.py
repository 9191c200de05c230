"""The last machine of a run with `--doomed`, which has primaries and mirrors but no clients, and never comes back."""

import asyncio
import time

from machine import Machine
from plan import Node
from steps import steps_done_at
from web import call_at

SAMPLE_S = 1
# If nobody has destroyed the machine by this share of the traffic, it ends by itself.
LIFE_SHARE = 0.6


async def watch(machine: Machine) -> None:
    """Records whether it still answers, and which of this machine's clients it serves."""
    plan = machine.plan
    there = [
        (node, i) for node in machine.honest for i in node.pair if isinstance(i, Node) and i.machine == plan.doomed
    ]
    while plan.doomed is not None:
        await asyncio.sleep(SAMPLE_S)
        asked = time.time()
        served = [node.name for node, i in there if (await call_at(i.api, node, "GET /ready")).status == 204]
        alive = await steps_done_at(plan.hosts[plan.doomed], plan.step_ports[plan.doomed]) is not None
        machine.record.add("doomed", asked=asked, alive=alive, served=served)
