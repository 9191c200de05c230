"""One flipped bit on one mirror loses a confirmed payment at a takeover, though the primary's machine has it.

Mirror 2 is down, so the payment is on mirror 1 and the primary's. The power fails, and a bit flips in mirror 1's
last block, which it takes for a torn write. The primary comes back a few seconds after the others.
With --control no bit is flipped.
"""

import struct
import time

from journal_rig import Site, run
from operators import need, within


def flip_in_last_block(folder):
    blocks = []
    for file in folder.glob("journal-*"):
        data = file.read_bytes()
        starts = [at for at in range(0, len(data), 4096) if data[at + 1 : at + 4] == b"TLW"]
        blocks += [(struct.unpack_from("<Q", data, at + 16)[0], file, at) for at in starts]
    _, file, at = max(blocks)
    data = bytearray(file.read_bytes())
    data[at + 60] ^= 1
    file.write_bytes(data)


def case(net, control):
    site = Site(net, net.hub("york", "USD:2"), standbys=1).start()
    primary, standby = site.primary, site.standbys[0]
    bob = "/v1/accounts/bob"
    token = primary.api("PUT", bob, {"method": "USD@york"})[1]["token"]
    need("a credit", lambda: primary.api("POST", f"{bob}/credits", {"key": "in", "amount": "1000"})[0] == 200)
    time.sleep(2)
    site.mirrors[1].kill()
    order = {"key": "rent", "to": site.node.address, "amount": "400"}
    need("a payment", lambda: primary.api("POST", f"{bob}/payments", order, token=token)[1]["state"] == "complete")
    for process in (primary, site.mirrors[2], standby, site.mirrors[0]):
        process.kill()
    if not control:
        flip_in_last_block(site.mirrors[0].data)
    for process in (*site.mirrors[:2], standby):
        process.start()
    within(6, standby.is_ready)
    site.mirrors[2].start()
    primary.start()
    need("both instances", lambda: standby.can_take_over() or primary.can_take_over())
    serving = standby if standby.is_ready() else primary
    status, payment = serving.api("GET", f"{bob}/payments/rent")
    seen = payment.get("state", status), serving.balance()
    return seen != (
        "complete",
        400,
    ), f"expected the payment complete and 400 received; seen: {seen[0]}, and {seen[1]} received"


run(case)
