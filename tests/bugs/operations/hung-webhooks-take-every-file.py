"""Webhooks whose server hangs each keep a socket, until the node has no file left for its books.

The node may open 256 files, and 400 webhooks go to a server that never answers. It must go on paying, and a webhook that
works must get its events. With --control the server answers.
"""

import resource
import socket
import uuid
from pathlib import Path
from typing import Any

from frame import run
from operators import HOST, Network, Node, link, need, within

FILES, HOOKS = 256, 400
HOOK = '[webhooks.{}]\nurl = "{}"\nsecret = "0123456789abcdef"\n'


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    b = net.node("b", hub, "10000 USD")
    a = Node(net, "a", "init", "a", "--hub", hub.invite, "--asset", "USD")
    own, net.binary = net.binary, net.folder / "limited"
    net.binary.write_text(f'#!/bin/sh\nexec prlimit --nofile={FILES} "{own}" "$@"\n')
    net.binary.chmod(0o755)
    a.start()
    net.binary = own
    assert resource.prlimit(a.process.pid, resource.RLIMIT_NOFILE) == (FILES, FILES)
    hub.deposit(a, "10000 USD")
    link(a, b, "1000 USD")
    need("a payment", lambda: a.pay(b.address, "1").complete)

    heard: list[Any] = []
    working = net.serve(lambda body: heard.extend(body["events"]) or 204)
    silent = net.cleanup.enter_context(socket.create_server((HOST, net.ports()), backlog=4096))
    other = net.serve(lambda _: 204) if control else f"http://{HOST}:{silent.getsockname()[1]}/"
    a.add_settings(HOOK.format("a-shop", working) + "".join(HOOK.format(f"h{n}", other) for n in range(HOOKS)))
    most = 0
    for _ in range(10):
        a.pay_batch([{"key": uuid.uuid4().hex, "to": b.address, "amount": "0.01"} for _ in range(5)])
        most = max(most, len(list(Path(f"/proc/{a.process.pid}/fd").iterdir())))
    last = a.pay(b.address, "1", memo="last")
    is_heard = within(120, lambda: any(it["data"].get("order", {}).get("memo") == "last" for it in heard))
    seen = f"at most {most} files open, the last payment {last}, and its event delivered: {is_heard}"
    return most < FILES / 2 and last.complete and is_heard, f"expected files to spare; saw {seen}"


run(case)
