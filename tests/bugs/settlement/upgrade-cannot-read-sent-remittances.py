"""After an upgrade from 7ee4699c, a sent remittance that has a status cannot be read, and reading it aborts the node.

With --returning its money was on its way back, and the node aborts unasked after each start. With --backup the old
release's backup is restored.
The control runs the new program from the start.
"""

import sys
from http.client import HTTPException

from frame import run
from operators import Network, Node, need, within
from releases import PAYMENTS, on_released, open_bureau, remittance, upgrade
from restores import back_up_once, restore_site

IS_RETURNING, IS_RESTORED = "--returning" in sys.argv, "--backup" in sys.argv


def count_exits(node: Node) -> int:
    """In three starts, with no request."""
    for exits in range(3):
        if not within(50, lambda: node.process.poll() is not None):
            return exits
        node.launch()
    return 3


def case(net: Network, control: bool) -> tuple[bool, str]:
    with on_released(net, control):
        a, b = net.line(2)
        order = remittance("k", open_bureau(b))
        it = (a.insist("POST", PAYMENTS, order)[1]["id"], "--account", "bureau")
        b.must("remittance", "take", *it, "--key", "counter")
        if IS_RETURNING:
            net.main_hub.stop()
            need("a lane too dry for the return", lambda: b.pay(a.address, "1000", 20, mode="auto").complete, 0)
            b.run("remittance", "return", *it, "--reason", "not collected")
        else:
            b.must("remittance", "paid-out", *it, "--reference", "slip")
        states = ["paid_out", "returning"]
        need("the status", lambda: a.get(f"{PAYMENTS}/k").get("status", {}).get("state") in states)
        if IS_RESTORED:
            back_up_once(a)
    if IS_RESTORED:
        restore_site(a)
    else:
        upgrade(a)

    if IS_RETURNING:
        net.main_hub.start()
        exits = count_exits(a)
        causes = {line for line in a.log.read_text().splitlines() if "alformed" in line}
        return not exits, f"expected the sender to run; it exited in {exits} of 3 starts: {sorted(causes)[:1]}"

    need("the start", a.ready)
    codes = [a.run(*command).code for command in (["payments"], ["statement"], ["export", "history"])]
    try:
        repeat = a.api("POST", PAYMENTS, order)[0]
    except (OSError, HTTPException):
        repeat = None
    within(2, lambda: a.process.poll() is not None)
    return (codes, repeat, a.process.poll()) == ([0, 0, 0], 200, None), (
        f"expected the history and a repeat to be answered; payments, statement and export exited with {codes}, "
        f"the repeat got {repeat}, and the node's exit status is {a.process.poll()}"
    )


run(case)
