"""nginx gives up on an answer after a minute, so a command with a longer --timeout never learns its payment's outcome.

The receiver is paused for 65 s. When the node is gone, the command must also say that it is the proxy which answers.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import nginx
from firm import run
from operators import HOST, Network


def case(net: Network) -> tuple[bool, str, str]:
    a, b = net.line(2)
    through = ["--api", f"http://{HOST}:{nginx.bare(a)}", "--token", nginx.api_of(a)["admin_token"]]
    file = net.folder / "may.csv"
    file.write_text(f"key,to,amount,asset\nE1,{b.address},7,USD\n")
    before = a.balance()
    b.process.send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor() as pool:
        orders = ([b.address, "5", "USD"], ["--file", file])
        runs = [pool.submit(net.run, "pay", *order, "--timeout", "120", *through) for order in orders]
        time.sleep(65)
        b.process.send_signal(signal.SIGCONT)
    codes, paid = [it.result().code for it in runs], before - a.balance()
    a.stop()
    gone = net.run("status", *through).last_line
    return (codes, paid) == ([0, 0], 12) and "502" in gone, "both paid, and the 502 named", f"exits {codes}; {gone}"


run(case)
