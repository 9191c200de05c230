"""Under a policy, `--accept 0` is approved for a remittance that waits at its bureau, which changes no balance. The bureau then turns it
down, and its return waits for a paused maker. Tom repeats the command. That must either only show the payment, or wait for Ann.

In the control he only looks the payment up.
"""

import time

from frame import run
from operators import Network, need
from remitting import FUNDS, Remitting
from staffed import staff


def case(net: Network, control: bool) -> tuple[bool, str]:
    it = Remitting(net)
    payment = it.send("k")
    look, accept = ("payment", "k", "--account", "amina"), ("--accept", "0")
    tom, ann = staff(it.sender)
    ann.expect(0, "approve", tom.ask(*look, *accept))
    it.way.maker.must("maker", "pause")
    need("the return", lambda: it.clerk(payment, "returned", reason="the till is empty") < 300, 0)
    need("its status", lambda: it.read("k")["outcome"] == "coming_back")
    time.sleep(3)
    need("the return to be awaited still", lambda: it.read("k")["outcome"] == "coming_back", 0)
    code = tom.run(*look, *(() if control else accept)).code
    outcome = it.read("k")["outcome"]
    it.way.maker.must("maker", "resume")
    need("the money to be back", lambda: it.read("k")["outcome"] == "back", 60)
    balance = it.sender.balance("amina")
    return outcome == "coming_back", (
        f"expected it to stay coming_back without Ann; Tom's command exited {code} and left it {outcome}, "
        f"and Amina ends with {balance} of {FUNDS}"
    )


run(case)
