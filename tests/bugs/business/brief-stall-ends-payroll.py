"""One stall of 0.8 s makes `pay --file --retry-failed` give up the whole rest of its file, at a node that is healthy.

--control leaves the stall out.
"""

import signal
import threading
import time

from firm import CONTROL, run


def case(net):
    a, b = net.line(2)
    rows = "".join(f"wage-{number},{b.address},0.10,USD\n" for number in range(6000))
    for turn in range(6):
        before = a.balance()

        def stall():
            while a.balance() > before - 50:
                time.sleep(0.002)
            a.process.send_signal(signal.SIGSTOP)
            time.sleep(0.8)
            a.process.send_signal(signal.SIGCONT)

        if not CONTROL:
            threading.Thread(target=stall, daemon=True).start()
        output = a.pay_file(f"key,to,amount,asset\n{rows}".encode(), "--key", f"may-{turn}", "--retry-failed")
        left = output.out.count("not tried: the node stopped answering")
        if left:
            break
    return (
        not left,
        "every row tried",
        f"exit {output.code} and {left} rows not tried, in run {turn + 1}. {output.last_line}",
    )


run(case)
