"""A STREAM receiver that is not Tallow. It takes a packet as often as it is sent, and keeps a total."""

import base64
import hashlib
import hmac
import time
from collections import defaultdict
from decimal import Decimal

import gcm
from btp import Btp
from ilp import FULFILL, REJECT, SCALE, Prepare, Reader, condition_of, fulfill, octets, reject, varuint
from machine import Machine
from plan import WALLET, Node, asset_of
from record import Event

VERSION = 1
ASSET_DETAILS, STREAM_MAX_MONEY = 0x07, 0x12
HANG_UP_SHARE = 0.05


def details(node: Node, connection: str) -> Event:
    """What a payer needs. The secret follows from the address, so any machine can work it out."""
    address = f"{node.address(WALLET)}.{connection}"
    return {"to": address, "shared_secret": base64.b64encode(_secret(address)).decode()}


def _secret(address: str) -> bytes:
    return hashlib.sha256(address.encode()).digest()


def _derive(key: bytes, message: bytes) -> bytes:
    return hmac.digest(key, message, "sha256")


class Wallet:
    def __init__(self, machine: Machine) -> None:
        self._record, self._rng = machine.record, machine.draws("wallet")
        self._totals: dict[str, Decimal] = defaultdict(Decimal)
        for event in machine.record.earlier_of("wallet"):
            self._totals[event["to"]] += Decimal(event["amount"])

    async def answer(self, link: Btp, prepare: Prepare) -> bytes:
        secret = _secret(prepare.to)
        key = _derive(secret, b"ilp_stream_encryption")
        if (content := gcm.unseal(key, prepare.data)) is None:
            return reject("F06")
        if prepare.expiry < time.time():
            return reject("R00")
        fields = Reader(content[2:])
        sequence, least = fields.varuint(), fields.varuint()
        units = int(prepare.amount.scaleb(SCALE))
        preimage = _derive(_derive(secret, b"ilp_stream_fulfillment"), prepare.data)
        if taken := units >= least and condition_of(preimage) == prepare.condition:
            self._totals[prepare.to] += prepare.amount
            facts = {"to": prepare.to, "amount": prepare.amount, "condition": prepare.condition.hex()}
            self._record.add("wallet", node=link.node.name, **facts)
        head = bytes([VERSION, FULFILL if taken else REJECT]) + varuint(sequence) + varuint(units)
        reply = gcm.seal(key, head + self._frames(link.node, prepare.to))
        await self._record.sync()
        if self._rng.random() < HANG_UP_SHARE:
            link.hang_up()
        return fulfill(preimage, reply) if taken else reject("F99", reply)

    def _frames(self, node: Node, address: str) -> bytes:
        total = int(self._totals[address].scaleb(SCALE))
        frames = {
            ASSET_DETAILS: octets(asset_of(node.home).encode()) + bytes([SCALE]),
            STREAM_MAX_MONEY: varuint(1) + varuint(2**64 - 1) + varuint(total),
        }
        return varuint(len(frames)) + b"".join(bytes([kind]) + octets(frame) for kind, frame in frames.items())
