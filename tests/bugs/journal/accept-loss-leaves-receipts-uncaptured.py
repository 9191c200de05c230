"""After `accept_loss`, receipts that were lost show as equity, and as much again of later receipts is never captured.

Node a is put back to before it received and captured 400 from b. Its operator withdraws the equity that the books show.
b then pays a's customer another 400, which stay in b's hold. With --control a's disks are not put back.
"""

import shutil
import time
import tomllib
from decimal import Decimal

from journal_rig import run
from operators import need, within


def case(net, control):
    a, b = net.line(2, money="1000 USD", hold="300 USD")
    books = lambda field: Decimal(a.get("/v1/books")[0][field])
    captured = lambda: Decimal(a.lane(b)["counters"]["hold_in"]["captured"])

    def receive():
        for _ in range(4):
            need("a payment", lambda: b.pay(a.address, "100", 20).complete)

    time.sleep(2)
    a.stop()
    a.stop_mirrors()
    mirrors = [file.parent / tomllib.loads(file.read_text())["data"] for file in a.folder.glob("mirror-*/tallow.toml")]
    disks = [a.folder / "data", *mirrors]
    for number, disk in enumerate(disks):
        shutil.copytree(disk, net.folder / f"snapshot-{number}")
    a.start()
    need("a route", lambda: b.quote(a.address, "1"))
    receive()
    need("a capture", lambda: captured() == 400)
    a.stop()
    a.stop_mirrors()
    for number, disk in enumerate([] if control else disks):
        shutil.rmtree(disk)
        shutil.copytree(net.folder / f"snapshot-{number}", disk)
    a.accept_loss()
    a.start()
    a.must("restore", "--finish")
    need("the hub", lambda: a.get("/v1/books")[0]["reconciled"] and captured() == 400)
    time.sleep(2)
    equity = books("equity")
    if equity > 0:
        order = {"key": "equity", "amount": f"{equity}"}
        print("withdrawal:", a.api("POST", "/v1/capital/USD@york/withdrawals", order))
        need("the withdrawal", lambda: books("equity") == 0 and a.get("/v1/status")["pending_payouts"] == 0)
    receive()
    is_captured = within(25, lambda: captured() == 800)
    return not is_captured, (
        f"expected 800 captured and nothing unbacked; seen: equity of {equity} after the start, then {captured()} "
        f"captured, {books('uncaptured')} uncaptured, {books('unbacked')} unbacked, a lane's loss of {a.lane(b)['loss']}"
    )


run(case)
