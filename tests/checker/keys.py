"""Ed25519 keys that follow from a seed, so that every machine works out the same network."""

import base64
import hashlib
from dataclasses import dataclass
from functools import cached_property

Point = tuple[int, int]

PRIME = 2**255 - 19
CURVE_D = -121665 * pow(121666, -1, PRIME) % PRIME
BASE: Point = (
    15112221349535400772501151409588531511454012693041857206046113283949847762202,
    46316835694926478169428394003475163141307993866256225615783033603165251855960,
)


def _add(a: Point, b: Point) -> Point:
    twist = CURVE_D * a[0] * b[0] * a[1] * b[1]
    x = (a[0] * b[1] + b[0] * a[1]) * pow(1 + twist, -1, PRIME)
    y = (a[1] * b[1] + a[0] * b[0]) * pow(1 - twist, -1, PRIME)
    return x % PRIME, y % PRIME


def base32(data: bytes) -> str:
    """Bytes as Tallow writes keys and hashes."""
    return base64.b32encode(data).decode().rstrip("=").lower()


@dataclass(frozen=True)
class Key:
    """A key for play money: anyone who knows the label knows the secret."""

    label: str

    @property
    def secret(self) -> bytes:
        return hashlib.sha256(self.label.encode()).digest()

    @property
    def file_text(self) -> str:
        return f"tallow-key-1:{self.secret.hex()}\n"

    @cached_property
    def public(self) -> str:
        """The public key, by RFC 8032, section 5.1.5."""
        scalar = int.from_bytes(hashlib.sha512(self.secret).digest()[:32], "little")
        scalar = scalar & (2**254 - 8) | 2**254
        point = (0, 1)
        for bit in f"{scalar:b}":
            point = _add(point, point)
            if bit == "1":
                point = _add(point, BASE)
        return base32((point[1] | (point[0] & 1) << 255).to_bytes(32, "little"))

    @cached_property
    def node_id(self) -> str:
        raw = base64.b32decode(self.public.upper() + "====")
        return base32(hashlib.sha256(raw).digest()[:16])
