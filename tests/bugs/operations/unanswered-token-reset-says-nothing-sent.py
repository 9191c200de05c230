"""`token reset` exits with 1, which means that nothing was sent, and the token is replaced all the same.

The mirrors are paused until the command has given up. With --control they are not.
"""

import signal

from firm import CONTROL, run
from operators import Network, within


def case(net: Network) -> tuple[bool, str, object]:
    a = net.node("a", net.hub("york", "USD:2"), "100 USD")
    for mirror in [] if CONTROL else a.mirrors:
        mirror.send_signal(signal.SIGSTOP)
    code = a.run("token", "reset").code
    for mirror in a.mirrors:
        mirror.send_signal(signal.SIGCONT)
    is_mended = within(30, lambda: a.run("token", "reset").code == 0) and within(10, a.ready)
    seen, expected = (code, is_mended), (0 if CONTROL else 4, True)
    return seen == expected, f"(exit code, a repeat mends it) to be {expected}", seen


run(case)
