"""HTTP with a node, in either direction, with one connection for each request."""

import asyncio
import contextlib
import json
from dataclasses import dataclass
from typing import Any

from plan import ACCOUNT, Node


def path_of(account: str) -> str:
    return f"/v1/accounts/{account}"


CUSTOMER = path_of(ACCOUNT)
NO_ANSWER = 0
PATIENCE_S = 5.0
RETRY_S = 0.25


@dataclass(frozen=True)
class Reply:
    status: int
    content: bytes

    def json(self) -> Any:
        return json.loads(self.content)


async def call(
    node: Node,
    request: str,
    body: object = b"",
    holder: str = "admin",
    patience: float = PATIENCE_S,
) -> Reply:
    """Sends `request`, such as "GET /ready", with the token of `holder`."""
    api = node.serving_api
    reply = await call_at(api, node, request, body, holder, patience)
    if reply.status == 503 or (reply.status == NO_ANSWER and patience >= PATIENCE_S):
        node.serving_api = next(iter(node.apis_other_than(api)), api)
    return reply


async def call_at(
    api: tuple[str, int],
    node: Node,
    request: str,
    body: object = b"",
    holder: str = "admin",
    patience: float = PATIENCE_S,
) -> Reply:
    content, received = body if isinstance(body, bytes) else json_line(body), bytearray()
    with contextlib.suppress(OSError):
        async with asyncio.timeout(patience):
            reader, writer = await asyncio.open_connection(*api)
            with contextlib.closing(writer):
                writer.write(request_head(api, request, node.token(holder), len(content)) + content)
                while piece := await reader.read(1 << 16):
                    received += piece
    return _parse(bytes(received))


def request_head(api: tuple[str, int], request: str, token: str, length: int) -> bytes:
    return (
        f"{request} HTTP/1.1\r\nHost: {api[0]}:{api[1]}\r\nConnection: close\r\n"
        f"Authorization: Bearer {token}\r\n"
        f"Content-Length: {length}\r\n\r\n"
    ).encode()


async def get(node: Node, path: str) -> Any:
    """Reads `path`, and waits for a node that is down. The read token would be shown no personal details."""
    while (reply := await call(node, f"GET {path}", holder="admin")).status != 200:
        await asyncio.sleep(RETRY_S)
    return reply.json()


async def insist(node: Node, request: str, body: object) -> Any:
    """Repeats a request while the node is down or busy. Any other refusal is an error."""
    while (reply := await call(node, request, body)).status in (NO_ANSWER, 429, 503):
        await asyncio.sleep(RETRY_S)
    if reply.status >= 400:
        raise RuntimeError(f"{node.name}: {request} got {reply.content!r}")
    return reply.json() if reply.content else None


async def read_request(reader: asyncio.StreamReader) -> tuple[str, dict[str, str], bytes]:
    """Its path, headers and body."""
    first, headers = _head((await reader.readuntil(b"\r\n\r\n")).strip())
    return first[1], headers, await reader.readexactly(int(headers.get("content-length", 0)))


async def respond(writer: asyncio.StreamWriter, status: int, content: bytes = b"") -> None:
    head = f"HTTP/1.1 {status} \r\nConnection: close\r\nContent-Length: {len(content)}\r\n\r\n"
    writer.write(head.encode() + content)
    await writer.drain()


def json_line(value: object) -> bytes:
    return json.dumps(value, default=str).encode() + b"\n"


def _head(head: bytes) -> tuple[list[str], dict[str, str]]:
    first, *lines = head.decode().split("\r\n")
    return first.split(), {name.lower(): value for name, _, value in (line.partition(": ") for line in lines)}


def _parse(received: bytes) -> Reply:
    head, whole, content = received.partition(b"\r\n\r\n")
    if not whole:
        return Reply(NO_ANSWER, b"")
    first, headers = _head(head)
    if "transfer-encoding" in headers:
        content = _whole_chunks(content)
    if len(content) < int(headers.get("content-length", 0)):
        return Reply(NO_ANSWER, b"")
    return Reply(int(first[1]), content)


def _whole_chunks(rest: bytes) -> bytes:
    content = b""
    while b"\r\n" in rest:
        digits, rest = rest.split(b"\r\n", 1)
        size = int(digits, 16)
        if len(rest) < size + 2:
            break
        content, rest = content + rest[:size], rest[size + 2 :]
    return content
