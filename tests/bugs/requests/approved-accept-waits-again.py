"""Under a policy, `payment KEY --accept` is approved while the return waits for a paused maker. Its repeat must give the
result, then and once the money is back. A lower minimum is another request, and must wait.

In the control there is no policy.
"""

from frame import run
from operators import Network, need
from remitting import Remitting
from staffed import Person, staff


def case(net: Network, control: bool) -> tuple[bool, str]:
    it = Remitting(net)
    payment = it.send("k")
    it.way.maker.must("maker", "pause")
    need("the return", lambda: it.clerk(payment, "returned", reason="the till is empty") < 300, 0)
    need("its status", lambda: it.read("k")["outcome"] == "coming_back")
    accept = ("payment", "k", "--account", "amina", "--accept")
    if control:
        tom = Person(it.sender).hired("tom", "payments")
        tom.expect(4, *accept, "15")
    else:
        tom, ann = staff(it.sender)
        ann.expect(0, "approve", tom.ask(*accept, "15"))
    codes = [tom.run(*accept, minimum).code for minimum in ("15", "14")]
    it.way.maker.must("maker", "resume")
    it.once_back("k")
    codes.append(tom.run(*accept, "15").code)
    expected = [4, 4 if control else 7, 3]
    return codes == expected, f"expected the exit codes {expected}; saw {codes}"


run(case)
