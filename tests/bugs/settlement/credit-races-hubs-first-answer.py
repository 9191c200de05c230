"""A new node is started and credited at once, as a script would, while its hub takes a second to answer.

With --control the hub has answered before the credit.
"""

import signal
import threading
import time

from frame import run
from operators import Network, Node


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    a = Node(net, "a", "init", "a", "--hub", hub.invite, "--asset", "USD")
    hub.process.send_signal(signal.SIGSTOP)
    a.start()
    threading.Timer(1, hub.process.send_signal, [signal.SIGCONT]).start()
    time.sleep(4 if control else 0)
    output = a.run("deposit", "50", "USD")
    return output.code == 0, f"expected the credit to pass; seen: exit code {output.code}, {output.last_line}"


run(case)
