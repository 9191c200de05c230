"""An account's BTP client, which reconnects whenever its WebSocket breaks."""

import asyncio
import base64
import contextlib
import secrets
import time
from collections import deque
from collections.abc import Awaitable, Callable

from ilp import FULFILL, Prepare, Reader, octets, varuint
from plan import Node
from record import Record
from web import PATIENCE_S, RETRY_S, path_of

RESPONSE, MESSAGE = 1, 6
BINARY, CLOSE, PING, PONG = 2, 8, 9, 10
# A node pings every 20 s.
SILENCE_S = 25
# How long a node that has restarted still takes a Fulfill.
RESEND_S = 15
# A node that is up has read a message by then.
READ_S = 1

Handler = Callable[["Btp", Prepare], Awaitable[bytes]]


def _message(kind: int, request: int, protocols: dict[str, bytes]) -> bytes:
    entries = b"".join(octets(name.encode()) + b"\0" + octets(data) for name, data in protocols.items())
    return bytes([kind]) + request.to_bytes(4) + octets(varuint(len(protocols)) + entries)


def _frame(content: bytes, opcode: int = BINARY) -> bytes:
    """A mask of zeros leaves the content as it is."""
    length = bytes([0x80 | len(content)]) if len(content) < 126 else b"\xfe" + len(content).to_bytes(2)
    return bytes([0x80 | opcode]) + length + bytes(4) + content


async def _receive(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> tuple[int, int, bytes]:
    """The next message's type, its request id, and its ILP packet if it has one."""
    while True:
        first, length = await reader.readexactly(2)
        content = await reader.readexactly(length if length < 126 else int.from_bytes(await reader.readexactly(2)))
        if first & 0x0F == BINARY:
            break
        if first & 0x0F == CLOSE:
            raise EOFError
        if first & 0x0F == PING:
            writer.write(_frame(content, PONG))
    message = Reader(content)
    kind, request, fields = message.uint(1), message.uint(4), Reader(message.octets())
    count = fields.varuint() if kind in (RESPONSE, MESSAGE) else 0
    entries = [(fields.octets(), fields.read(1), fields.octets()) for _ in range(count)]
    return kind, request, next((data for name, _, data in entries if name == b"ilp"), b"")


class Btp:
    def __init__(self, node: Node, account: str, handler: Handler, record: Record) -> None:
        self.node, self.account, self._handler, self._record = node, account, handler, record
        self._api = node.api
        self._writer: asyncio.StreamWriter | None = None
        self._asked: dict[int, asyncio.Future[bytes]] = {}
        self._fulfills: deque[tuple[float, bytes]] = deque()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as answering:
            while True:
                with contextlib.suppress(OSError, EOFError):
                    await self._serve(answering)
                self._writer = None
                await asyncio.sleep(RETRY_S)

    def hang_up(self) -> None:
        if self._writer:
            self._record.add("lapse", node=self.node.name, account=self.account)
            self._writer.close()
        self._writer = None

    async def ask(self, prepare: Prepare) -> bytes | None:
        """Sends a packet once. Gives its answer, if one comes on any connection."""
        request = secrets.randbits(32)
        answer = self._asked[request] = asyncio.Future[bytes]()
        try:
            async with asyncio.timeout(prepare.expiry - time.time() + PATIENCE_S):
                await self._send(_message(MESSAGE, request, {"ilp": prepare.encode()}))
                return await answer
        except TimeoutError:
            return None
        finally:
            del self._asked[request]

    async def _send(self, message: bytes) -> None:
        while not self._writer:
            await asyncio.sleep(RETRY_S / 5)
        self._writer.write(_frame(message))

    async def _serve(self, answering: asyncio.TaskGroup) -> None:
        # Unless this instance lets it in, the other is next.
        api = self._api
        self._api = next(iter(self.node.apis_other_than(api)), api)
        reader, writer = await asyncio.wait_for(asyncio.open_connection(*api), PATIENCE_S)
        with contextlib.closing(writer):
            await asyncio.wait_for(self._sign_in(reader, writer), PATIENCE_S)
            self._writer, self._api = writer, api
            self._repeat_fulfills(writer)
            while True:
                kind, request, packet = await asyncio.wait_for(_receive(reader, writer), SILENCE_S)
                if kind == MESSAGE and packet:
                    answering.create_task(self._answer(request, Prepare.decode(packet)))
                elif (answer := self._asked.get(request)) and packet and not answer.done():
                    answer.set_result(packet)

    async def _sign_in(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        key = base64.b64encode(secrets.token_bytes(16)).decode()
        head = f"GET {path_of(self.account)}/btp HTTP/1.1\r\nHost: node\r\nConnection: Upgrade\r\n"
        writer.write(
            f"{head}Upgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: {key}\r\n\r\n".encode()
        )
        if (await reader.readuntil(b"\r\n\r\n")).split()[1] != b"101":
            raise EOFError
        token = self.node.token(self.account).encode()
        writer.write(_frame(_message(MESSAGE, 0, {"auth": b"", "auth_username": b"", "auth_token": token})))
        if (await _receive(reader, writer))[0] != RESPONSE:
            raise EOFError

    def _repeat_fulfills(self, writer: asyncio.StreamWriter) -> None:
        """The node may not have journalled them. Each must count once."""
        while self._fulfills and self._fulfills[0][0] < time.time() - RESEND_S:
            self._fulfills.popleft()
        writer.write(b"".join(_frame(message) for _, message in self._fulfills))

    async def _answer(self, request: int, prepare: Prepare) -> None:
        since, answer = time.time(), await self._handler(self, prepare)
        message = _message(RESPONSE, request, {"ilp": answer})
        await self._send(message)
        if answer[0] == FULFILL:
            self._fulfills.append((time.time(), message))
            writer = self._writer
            await asyncio.sleep(READ_S)
            if writer is self._writer and time.time() < prepare.expiry:
                facts = {"condition": prepare.condition.hex(), "since": since, "expiry": prepare.expiry}
                self._record.add("timely", node=self.node.name, account=self.account, **facts)
