"""A batch that is open under the admin token is told `unauthorized` when its node stops or hands over.

The token is good, and the line is one to send again, but the documents have a client resend only `busy` and `unavailable`.
--control uses the account's own token.
"""

import json
import signal
import socket
import threading
import time
import tomllib

from firm import CONTROL, open_account, run
from operators import HOST
from pairs import Pair


def keep_paying(api, token, to, name, codes):
    """One chunked request that is written to until it breaks."""
    with socket.create_connection((HOST, int(api["listen"].split(":")[1]))) as line:
        head = f"POST /v1/accounts/shop/batches HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {token}\r\n"
        line.sendall(f"{head}Transfer-Encoding: chunked\r\n\r\n".encode())

        def write():
            try:
                for number in range(20_000):
                    order = json.dumps({"key": f"{name}-{number}", "to": to, "amount": "0.01"}) + "\n"
                    line.sendall(f"{len(order):x}\r\n{order}\r\n".encode())
                    time.sleep(0.001)
            except OSError:
                pass

        threading.Thread(target=write, daemon=True).start()
        try:
            for text in line.makefile("rb"):
                if text.startswith(b"{") and text.endswith(b"}\n") and (error := json.loads(text).get("error")):
                    codes.setdefault(error["code"], error["message"])
        except OSError:
            pass


def case(net):
    a, b = net.line(2)
    _, own = open_account(a, "shop", "5000")
    pair, codes = Pair(a), {}
    for turn in range(6):
        index = pair.primary()
        api = tomllib.loads(pair.configs[index].read_text())["api"]
        token = own if CONTROL else api["admin_token"]
        clients = [
            threading.Thread(target=keep_paying, args=(api, token, b.address, f"{turn}-{n}", codes), daemon=True)
            for n in range(4)
        ]
        for client in clients:
            client.start()
        time.sleep(0.5)
        if turn % 2:
            pair.stop(index, signal.SIGTERM)
            pair.start(index)
        else:
            a.must("handover")
        for client in clients:
            client.join(5)
        if "unauthorized" in codes:
            break
        pair.await_standby()
    return "unauthorized" not in codes, "only `busy` or `unavailable`", f"{codes} by turn {turn}"


run(case)
