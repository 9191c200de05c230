"""`pay --file --retry-failed` runs from an office whose line to the node takes 0.25 s each way. While its request for a
failed row's next try is on that line, someone at the node cancels the row.

In the control the row is cancelled just before the run.
"""

import socket
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from frame import run
from operators import HOST, Network, SetupError, listen


def slow_line(net: Network, target: int, is_paying: threading.Event) -> str:
    server = net.cleanup.enter_context(listen(net.ports()))

    def carry(source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            while data := source.recv(65536):
                if b"/batches" in data:
                    is_paying.set()
                time.sleep(0.25)
                sink.sendall(data)

    def accept() -> None:
        with suppress(OSError):
            while True:
                ends = server.accept()[0], socket.create_connection((HOST, target))
                for pair in (ends, ends[::-1]):
                    threading.Thread(target=carry, args=pair, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return f"http://{HOST}:{server.getsockname()[1]}"


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    juma = b.open_account("juma", "USD")
    b.must("account", "remove", "juma")
    a.pay_file(f"key,to,amount,asset,memo\na,{juma},100,USD,x\n".encode(), "--key", "may")
    b.must("account", "add", "juma", "USD", "--reopen")
    api, is_paying = tomllib.loads(a.config.read_text())["api"], threading.Event()
    far = ("--api", slow_line(net, int(api["listen"].split(":")[1]), is_paying), "--token", api["admin_token"])
    with ThreadPoolExecutor() as pool:
        if control:
            cancel = a.run("payment", "may/a", "--cancel")
        retry = pool.submit(
            net.run, "pay", "--file", net.folder / "payments.csv", "--key", "may", "--retry-failed", *far
        )
        if not control:
            is_paying.wait(30)
            cancel = a.run("payment", "may/a", "--cancel")
        ended = retry.result()
    if cancel.code:
        raise SetupError(f"the cancel came too late: {cancel.last_line}")
    paid = b.balance("juma")
    return (
        paid == 0,
        f"expected nothing paid after {cancel.out.strip()!r} with exit 0; saw {paid}, and the run exited with {ended.code}",
    )


run(case)
