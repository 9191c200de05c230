"""ILP and STREAM packets as the scripts in `record` read and write them."""

import hashlib
import hmac
import os
import time
from datetime import UTC, datetime

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

short = lambda n: n.to_bytes(max(1, (n.bit_length() + 7) // 8))
octets = lambda c: (bytes([0x80 | len(short(len(c)))]) if len(c) > 127 else b"") + short(len(c)) + c
varuint = lambda n: octets(short(n))
sha = lambda b: hashlib.sha256(b).digest()
mac = lambda key, message: hmac.digest(key, message, "sha256")
fulfill = lambda preimage, data=b"": b"\x0d" + octets(preimage + octets(data))
reject = lambda code, data=b"": b"\x0e" + octets(code.encode() + b"\0\0" + octets(data))


class Reader:
    def __init__(self, data):
        self.data, self.at = data, 0

    def read(self, n):
        self.at += n
        return self.data[self.at - n : self.at]

    def uint(self, n):
        return int.from_bytes(self.read(n))

    def octets(self):
        n = self.uint(1)
        return self.read(self.uint(n & 127) if n > 127 else n)

    def varuint(self):
        return int.from_bytes(self.octets())


def prepare(amount, expiry, condition, to, data):
    stamp = datetime.fromtimestamp(expiry, UTC).strftime("%Y%m%d%H%M%S%f")[:17].encode()
    return b"\x0c" + octets(amount.to_bytes(8) + stamp + condition + octets(to.encode()) + octets(data))


def read_prepare(packet):
    f = Reader(Reader(packet[1:]).octets())
    amount, expiry = f.uint(8), datetime.strptime(f.read(17).decode(), "%Y%m%d%H%M%S%f").replace(tzinfo=UTC).timestamp()
    return amount, expiry, f.read(32), f.octets().decode(), f.octets()


def stream_answer(packet, asset, totals):
    """A STREAM receiver that keeps a total. Its secret is the hash of its address. Gives the answer and what it took."""
    amount, expiry, condition, to, data = read_prepare(packet)
    secret = sha(to.encode())
    cipher = AESGCM(mac(secret, b"ilp_stream_encryption"))
    try:
        f = Reader(cipher.decrypt(data[:12], data[28:] + data[12:28], None)[2:])
    except InvalidTag:
        return reject("F06"), None
    if expiry < time.time():
        return reject("R00"), None
    sequence, least = f.varuint(), f.varuint()
    preimage = mac(mac(secret, b"ilp_stream_fulfillment"), data)
    if taken := amount >= least and sha(preimage) == condition:
        totals[to] = totals.get(to, 0) + amount
    frames = (
        varuint(2)
        + b"\x07"
        + octets(octets(asset.encode()) + b"\x09")
        + b"\x12"
        + octets(varuint(1) + varuint(2**64 - 1) + varuint(totals.get(to, 0)))
    )
    sealed = cipher.encrypt(
        iv := os.urandom(12), bytes([1, 13 if taken else 14]) + varuint(sequence) + varuint(amount) + frames, None
    )
    reply = iv + sealed[-16:] + sealed[:-16]
    return (fulfill(preimage, reply), amount) if taken else (reject("F99", reply), None)
