"""Receives one account's webhook from each of this machine's nodes, and now and then fails to."""

import asyncio
import base64
import contextlib
import hmac
import json
from collections.abc import Iterable

from machine import Machine
from plan import Node
from streams import summary
from web import RETRY_S, read_request, respond

# What the receiver answers under traffic. With none it hangs up, though it has kept the events.
MOODS = {204: 94, None: 2, 400: 1, 429: 1, 500: 2}


class Webhooks:
    def __init__(self, machine: Machine) -> None:
        self._machine, self._rng = machine, machine.draws("webhooks")
        self._nodes = {node.name: node for node in machine.honest}
        self._kept = {(e["node"], kept["id"]) for e in machine.record.earlier_of("webhook") for kept in e["events"]}
        self.moody = False

    async def serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError, EOFError, asyncio.CancelledError):
            path, headers, body = await read_request(reader)
            status = self._rng.choices(list(MOODS), list(MOODS.values()))[0] if self.moody else 204
            if status in (204, None):
                await self._keep(self._nodes[path.strip("/")], headers, body)
            if status:
                await respond(writer, status)

    async def _keep(self, node: Node, headers: dict[str, str], body: bytes) -> None:
        signed = f"{headers['webhook-id']}.{headers['webhook-timestamp']}.".encode() + body
        signature = base64.b64encode(hmac.digest(node.token("webhook").encode(), signed, "sha256")).decode()
        events = [summary(event) for event in json.loads(body)["events"]]
        self._machine.record.add(
            "webhook", node=node.name, events=events, signed=headers["webhook-signature"] == f"v1,{signature}"
        )
        await self._machine.record.sync()
        self._kept.update((node.name, event["id"]) for event in events)

    async def wait_for(self, node: Node, ids: Iterable[str]) -> None:
        due = {(node.name, event) for event in ids}
        while not due <= self._kept:
            await asyncio.sleep(RETRY_S)
