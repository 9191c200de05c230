"""Reads a customer's event stream: as it comes during the run, and whole at its end."""

import asyncio
import contextlib
import hashlib
import json
from collections.abc import AsyncGenerator

from customers import is_final, state_of, stated
from machine import Machine
from plan import ACCOUNT, Node
from record import Event
from web import CUSTOMER, PATIENCE_S, RETRY_S, request_head

# A quiet stream repeats its cursor every 15 s.
SILENCE_S = 20


async def follow(machine: Machine, node: Node) -> None:
    async for events in _from_start(node):
        machine.record.add("events", node=node.name, life=machine.life, events=events)


async def replay(machine: Machine, node: Node, history: list[Event]) -> list[Event]:
    """A stream has no end, so this reads until every order in the history has ended in it."""
    due = {ending(entry[kind]) for entry in history for kind in ("sent", "payout") if kind in entry}
    whole: list[Event] = []
    async with contextlib.aclosing(_from_start(node)) as stream:
        while due:
            events = await anext(stream)
            whole += events
            due -= {event["ends"] for event in events}
    machine.record.add("replay", node=node.name, events=whole)
    return whole


async def _from_start(node: Node) -> AsyncGenerator[list[Event], None]:
    """Gives events as they arrive, and resumes from its last cursor whenever the stream breaks."""
    cursor = "start"
    while True:
        with contextlib.suppress(OSError, EOFError):
            api = node.serving_api
            reader, writer = await asyncio.wait_for(asyncio.open_connection(*api), PATIENCE_S)
            with contextlib.closing(writer):
                writer.write(request_head(api, f"GET {CUSTOMER}/events?after={cursor}", node.token(ACCOUNT), 0))
                async for messages in _messages(reader):
                    cursor = next((m["id"] for m in reversed(messages) if "id" in m), cursor)
                    if events := [summary(json.loads(m["data"])) for m in messages if "data" in m]:
                        yield events
        await asyncio.sleep(RETRY_S)


async def _messages(reader: asyncio.StreamReader) -> AsyncGenerator[list[dict[str, str]], None]:
    """The fields of the server-sent events that each chunk of a response completes."""
    if (await asyncio.wait_for(reader.readuntil(b"\r\n\r\n"), SILENCE_S)).split()[1] != b"200":
        return
    rest = b""
    while size := int(await asyncio.wait_for(reader.readuntil(b"\r\n"), SILENCE_S), 16):
        *blocks, rest = (rest + (await asyncio.wait_for(reader.readexactly(size + 2), SILENCE_S))[:-2]).split(b"\n\n")
        yield [dict(line.partition(": ")[::2] for line in block.decode().split("\n")) for block in blocks]


def summary(event: Event) -> Event:
    """An event's id, a digest of all of it, its account, and the order that it ends."""
    data = event["data"]
    ends = event["type"] in ("payment_finished", "payout") and is_final(data)
    return {
        "id": event["id"],
        "digest": hashlib.sha256(json.dumps(stated(event), sort_keys=True).encode()).hexdigest()[:12],
        "ends": ending(data) if ends else None,
        "account": data.get("order", data)["account"],
    }


def ending(result: Event) -> str:
    return f"{result.get('order', result)['key']} {state_of(result)}"
