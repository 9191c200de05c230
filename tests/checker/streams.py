"""Reads a customer's event stream: as it comes during the run, and whole at its end."""

import asyncio
import contextlib
import hashlib
import json
from collections.abc import AsyncGenerator

from customers import state_of, stated
from machine import Machine
from plan import ACCOUNT, Node
from record import Event
from web import CUSTOMER, RETRY_S, request_head


async def follow(machine: Machine, node: Node) -> None:
    async for events in _from_start(node):
        machine.record.add("events", node=node.name, life=machine.life, events=events)


async def replay(machine: Machine, node: Node, history: list[Event]) -> None:
    """A stream has no end, so this reads until every order in the history has ended in it."""
    due = {ending(entry[kind]) for entry in history for kind in ("sent", "payout") if kind in entry}
    whole: list[Event] = []
    async with contextlib.aclosing(_from_start(node)) as stream:
        while due:
            events = await anext(stream)
            whole += events
            due -= {event["ends"] for event in events}
    machine.record.add("replay", node=node.name, events=whole)


async def _from_start(node: Node) -> AsyncGenerator[list[Event], None]:
    """Gives events as they arrive, and resumes from its last cursor whenever the stream breaks."""
    cursor = "start"
    while True:
        with contextlib.suppress(OSError, EOFError):
            reader, writer = await asyncio.open_connection("127.0.0.1", node.serving_port)
            with contextlib.closing(writer):
                writer.write(request_head(node, f"GET {CUSTOMER}/events?after={cursor}", ACCOUNT, 0))
                async for messages in _messages(reader):
                    cursor = next((m["id"] for m in reversed(messages) if "id" in m), cursor)
                    if events := [_summary(json.loads(m["data"])) for m in messages if "data" in m]:
                        yield events
        await asyncio.sleep(RETRY_S)


async def _messages(reader: asyncio.StreamReader) -> AsyncGenerator[list[dict[str, str]], None]:
    """The fields of the server-sent events that each chunk of a response completes."""
    if (await reader.readuntil(b"\r\n\r\n")).split()[1] != b"200":
        return
    rest = b""
    while size := int(await reader.readuntil(b"\r\n"), 16):
        *blocks, rest = (rest + (await reader.readexactly(size + 2))[:-2]).split(b"\n\n")
        yield [dict(line.partition(": ")[::2] for line in block.decode().split("\n")) for block in blocks]


def _summary(event: Event) -> Event:
    """An event's id, a digest of all of it, its account, and the order that it ends."""
    data = event["data"]
    ends = event["type"] in ("payment_finished", "payout") and data["state"] != "pending"
    return {
        "id": event["id"],
        "digest": hashlib.sha256(json.dumps(stated(event), sort_keys=True).encode()).hexdigest()[:12],
        "ends": ending(data) if ends else None,
        "account": data.get("order", data)["account"],
    }


def ending(result: Event) -> str:
    return f"{result.get('order', result)['key']} {state_of(result)}"
