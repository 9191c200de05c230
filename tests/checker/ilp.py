"""ILP packets, in the Octet Encoding Rules."""

import hashlib
import io
from dataclasses import dataclass
from datetime import UTC, datetime
from decimal import Decimal

PREPARE, FULFILL, REJECT = 12, 13, 14
SCALE = 9
FULFILLED = "fulfilled"
TIME_FORMAT = "%Y%m%d%H%M%S%f"
TIME_BYTES = 17


def _shortest(number: int) -> bytes:
    return number.to_bytes(max(1, (number.bit_length() + 7) // 8))


def octets(content: bytes) -> bytes:
    length = _shortest(len(content))
    return (bytes([0x80 | len(length)]) if len(content) > 127 else b"") + length + content


def varuint(number: int) -> bytes:
    return octets(_shortest(number))


class Reader(io.BytesIO):
    def uint(self, size: int) -> int:
        return int.from_bytes(self.read(size))

    def octets(self) -> bytes:
        length = self.uint(1)
        return self.read(self.uint(length & 0x7F) if length > 127 else length)

    def varuint(self) -> int:
        return int.from_bytes(self.octets())


def condition_of(preimage: bytes) -> bytes:
    return hashlib.sha256(preimage).digest()


@dataclass(frozen=True)
class Prepare:
    amount: Decimal
    expiry: float
    condition: bytes
    to: str
    data: bytes = b""

    def encode(self) -> bytes:
        expiry = datetime.fromtimestamp(self.expiry, UTC).strftime(TIME_FORMAT)[:TIME_BYTES].encode()
        fields = int(self.amount.scaleb(SCALE)).to_bytes(8) + expiry + self.condition
        return bytes([PREPARE]) + octets(fields + octets(self.to.encode()) + octets(self.data))

    @classmethod
    def decode(cls, packet: bytes) -> "Prepare":
        fields = Reader(Reader(packet[1:]).octets())
        amount = Decimal(fields.uint(8)).scaleb(-SCALE)
        expiry = datetime.strptime(fields.read(TIME_BYTES).decode(), TIME_FORMAT).replace(tzinfo=UTC)
        return cls(amount, expiry.timestamp(), fields.read(32), fields.octets().decode(), fields.octets())


def fulfill(preimage: bytes, data: bytes = b"") -> bytes:
    return bytes([FULFILL]) + octets(preimage + octets(data))


def reject(code: str, data: bytes = b"") -> bytes:
    return bytes([REJECT]) + octets(code.encode() + octets(b"") * 2 + octets(data))


def reason(answer: bytes) -> dict[str, str]:
    """Who made a Reject, and its message."""
    if answer[:1] != bytes([REJECT]):
        return {}
    fields = Reader(Reader(answer[1:]).octets()[3:])
    return {name: fields.octets().decode(errors="replace") for name in ("refused_by", "message")}


def outcome(answer: bytes, prepare: Prepare) -> str:
    """`FULFILLED`, a Reject's code, or what is wrong with the answer."""
    fields = Reader(answer[1:]).octets()
    if answer[:1] == bytes([FULFILL]):
        return FULFILLED if condition_of(fields[:32]) == prepare.condition else "a wrong preimage"
    return fields[:3].decode() if answer[:1] == bytes([REJECT]) else "no ILP packet"
