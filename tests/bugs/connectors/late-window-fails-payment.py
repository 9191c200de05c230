"""A STREAM receiver whose window is zero for its first half second ends a payment of 50 at once, with a final F07.

RFC 29, 4.4.4 lets a receiver raise its limit at any time, and ilp-protocol-stream's starts at zero. This one declines
money, with a limit of zero, until 0.5 s after the first packet that has any. With --control its window is open from the start.
"""

import hmac
import os
import time

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from outside import CONTROL, REJECT, Reader, octets, pay, reject, run, sha256, told, varuint, wallet_behind_a_peer


def case(net):
    node, wallet = wallet_behind_a_peer(net)
    answer, first = wallet.answer, []

    def receiver(packet):
        fields = Reader(Reader(packet[1:]).octets())
        amount, _ = int.from_bytes(fields.read(8)), fields.read(49)
        first.extend([time.monotonic()] * bool(amount))
        if CONTROL or not amount or time.monotonic() > first[0] + 0.5:
            return answer(packet)
        to, data = fields.octets(), fields.octets()
        cipher = AESGCM(hmac.digest(sha256(to), b"ilp_stream_encryption", "sha256"))
        sequence = Reader(cipher.decrypt(data[:12], data[28:] + data[12:28], None)[2:]).varuint()
        no_room = b"\x12" + octets(varuint(1) + varuint(0) + varuint(0))
        reply = bytes([1, REJECT]) + varuint(sequence) + varuint(amount // 10**7) + varuint(1) + no_room
        sealed = cipher.encrypt(nonce := os.urandom(12), reply, None)
        return reject("F99", data=nonce + sealed[-16:] + sealed[:-16])

    wallet.answer = receiver
    to, secret = wallet.details("shop")
    payment = pay(node, "rent", to=to, shared_secret=secret, amount="50", minimum="49", mode="streamed")
    return payment["state"] == "complete", "complete, once the window has opened", told(payment)


run(case)
