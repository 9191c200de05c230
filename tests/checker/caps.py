"""Fills a node's lanes with raw ILP packets that their receiver holds, and then sends more."""

import asyncio
import contextlib
import time
from decimal import Decimal

from ilp import Prepare, outcome, reject
from machine import Machine
from plan import ACCOUNT, LARGEST_PACKET, SINK, Node, worth
from web import CUSTOMER, call, read_request, respond

HELD_S = 3
EXPIRY_S = 12
# The sink's own refusal, which shows that a packet got all the way there.
SINK_CODE = "F99"


async def serve_sink(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    """Holds a packet and then rejects it, so no money moves."""
    with contextlib.closing(writer), contextlib.suppress(OSError, EOFError):
        await read_request(reader)
        await asyncio.sleep(HELD_S)
        await respond(writer, 200, reject(SINK_CODE))


async def send_packet(node: Node, receiver: Node, amount: Decimal) -> tuple[str, float]:
    """Sends one packet to the sink of `receiver`. Gives its Reject's code and the seconds it took."""
    asked = time.time()
    prepare = Prepare(amount, asked + EXPIRY_S, bytes(32), receiver.address(SINK))
    reply = await call(node, f"POST {CUSTOMER}/ilp", prepare.encode(), ACCOUNT, EXPIRY_S)
    return outcome(reply.content, prepare), time.time() - asked


async def overfill(machine: Machine, node: Node) -> None:
    """Sends twice what all of the node's lanes in its home method may carry at once."""
    peers = [peer for peer, method in node.lanes if method == node.home]
    receivers = [p for p in peers if p.home == node.home and not p.hostile]
    if not receivers:
        return
    room = sum(node.limits(peer, node.home)[1] for peer in peers)
    amount = worth(LARGEST_PACKET / 2, node.home)
    answers = await asyncio.gather(*(send_packet(node, receivers[0], amount) for _ in range(int(2 * room / amount))))
    machine.record.add("overfill", node=node.name, fits=room // amount, answers=answers)
