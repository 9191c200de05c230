"""Fills a node's lanes with raw ILP packets that their receiver holds, and then sends more."""

import asyncio
import contextlib
import re
import time
from datetime import UTC, datetime, timedelta
from decimal import Decimal

from machine import Machine
from plan import ACCOUNT, LARGEST_PACKET, SINK, Node, worth
from web import CUSTOMER, call

PREPARE, REJECT = 12, 14
HELD_S = 3
EXPIRY = timedelta(seconds=12)
# The sink's own refusal, which shows that a packet got all the way there.
SINK_CODE = "F99"


def _octets(content: bytes) -> bytes:
    """A variable-length field of under 256 bytes, in the Octet Encoding Rules."""
    return (b"\x81" if len(content) > 127 else b"") + bytes([len(content)]) + content


def _prepare(amount: int, to: str) -> bytes:
    expiry = (datetime.now(UTC) + EXPIRY).strftime("%Y%m%d%H%M%S000").encode()
    fields = amount.to_bytes(8) + expiry + bytes(32) + _octets(to.encode()) + _octets(b"")
    return bytes([PREPARE]) + _octets(fields)


def _reject_code(packet: bytes) -> str:
    if packet[:1] != bytes([REJECT]):
        return "not a Reject"
    start = 2 + (packet[1] & 0x7F if packet[1] > 127 else 0)
    return packet[start : start + 3].decode()


async def serve_sink(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    """Holds a packet and then rejects it, so no money moves."""
    reject = bytes([REJECT]) + _octets(SINK_CODE.encode() + _octets(b"") * 3)
    with contextlib.closing(writer), contextlib.suppress(OSError, EOFError):
        head = await reader.readuntil(b"\r\n\r\n")
        if length := re.search(rb"(?i)content-length: *(\d+)", head):
            await reader.readexactly(int(length[1]))
        await asyncio.sleep(HELD_S)
        lines = f"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: {len(reject)}"
        writer.write(lines.encode() + b"\r\n\r\n" + reject)
        await writer.drain()


async def send_packet(node: Node, receiver: Node, amount: Decimal) -> tuple[str, float]:
    """Sends one packet to the sink of `receiver`. Gives its Reject's code and the seconds it took."""
    packet, asked = _prepare(int(amount * 10**9), receiver.address(SINK)), time.time()
    reply = await call(node, f"POST {CUSTOMER}/ilp", packet, ACCOUNT, EXPIRY.total_seconds())
    return _reject_code(reply.content), time.time() - asked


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
