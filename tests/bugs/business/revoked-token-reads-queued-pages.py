"""A revoked token reads what happened long after its revocation, through requests for pages that it had queued.

A staff token asks for 12 pages of history and reads them slowly. It is revoked at once. 25 s later a payment is made,
and the queued requests then show it. --control reads without delay, so nothing is queued for long.
"""

import socket
import threading
import time
import tomllib

from firm import CONTROL, call, must, pay, run
from operators import HOST, SetupError

ROWS, REQUESTS, LATER_S = 10_000, 12, 25
PAYER = {"name": "Acme Trading Ltd", "address": "14 Moi Avenue, Nairobi", "country": "KE", "identifier": "P051234567X"}


def case(net):
    a, b = net.line(2)
    made = 0
    while made < ROWS:
        order = {"to": b.address, "amount": "0.01", "memo": "Wages for May 2027, Nairobi office", "payer": PAYER}
        outcomes = a.pay_batch([order | {"key": f"wage-{made}-{n}-{time.time_ns()}"} for n in range(2000)])
        made += sum("payment" in outcome for outcome in outcomes)
    token = must(a, "PUT", "/v1/tokens/carol", {"read_only": True})["token"]
    port = int(tomllib.loads(a.config.read_text())["api"]["listen"].split(":")[1])
    is_slow, pages = not CONTROL, []

    def read():
        with socket.socket() as line:
            line.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
            line.connect((HOST, port))
            head = f"GET /v1/accounts/main/history?limit={ROWS} HTTP/1.0\r\nAuthorization: Bearer {token}\r\n\r\n"
            line.sendall(head.encode())
            page = bytearray()
            while data := line.recv(16384):
                page += data
                time.sleep(is_slow * len(data) / 200_000)
            pages.append(bytes(page))

    readers = [threading.Thread(target=read) for _ in range(REQUESTS)]
    for reader in readers:
        reader.start()
    time.sleep(1)
    a.must("token", "revoke", "carol")
    if call(a, "GET", "/v1/accounts/main/history?limit=1", token=token)[0] != 401:
        raise SetupError("the token was not revoked")
    time.sleep(LATER_S)
    pay(a, "main", "later", b.address, "1", memo="made-after-the-revocation")
    is_slow = False
    for reader in readers:
        reader.join()
    leaks = sum(b"made-after-the-revocation" in page for page in pages)
    return (
        not leaks,
        f"no page with a payment that was made {LATER_S} s after the revocation",
        f"{leaks} such pages, and the statuses {[page[9:12].decode() for page in pages]}",
    )


run(case)
