"""What a peer paid in a restore's lost window stays in its hold for good, unless the lost books had captured it.

The restored node does not know that it earned the money, and the peer still counts it as owed. So neither can use it,
and the credit that the guide has the operator give its customer is unbacked.
The claim that collects it needs a role and an approval, stays within the hold, and is made once.
"""

from decimal import Decimal

from frame import run
from operators import Network, Output, need, within
from restores import back_up_once, has_hub, restore_site


def case(net: Network, _control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    back_up_once(b)
    # A capture follows in 2 s, so this only removes the race.
    net.main_hub.stop()
    need("the payment", lambda: a.pay(b.address, "4", 8).complete)
    b.stop()
    net.main_hub.start()
    restore_site(b)
    need("the link", lambda: b.peers()["a"]["up"])
    b.must("deposit", "4", "USD", "--key", "lost")
    b.must("restore", "--finish")
    need("a new payment", lambda: a.pay(b.address, "10", 8).complete)
    owed = a.lane(b)["counters"]["owed"]

    def claim(total: str, key: str, *options: str) -> Output:
        return b.run("peer", "claim", "a", total, "USD", "--key", key, *options)

    too_much = claim("5000", "one")
    need("a clear refusal", lambda: too_much.code == 3 and "hold has only" in too_much.err)
    _, approver, _, hashed = net.must("token", "new").out.split()
    b.must("token", "add", "ann", "--role", "approver", "--hash", hashed)
    b.must("policy", "set")
    waiting = claim(owed, "one")
    codes = [claim(owed, "one", "--token", approver).code, waiting.code]
    b.restart()
    need("the hub", lambda: has_hub(b))
    b.must("approve", waiting.err.split()[-1], "--token", approver)
    b.restart()
    codes += [claim(owed, "one").code, claim("20", "one").code]
    b.must("policy", "reset")
    codes += [claim(owed, "two").code, claim("1", "three").code]

    def unbacked() -> Decimal:
        return Decimal(b.get("/v1/books")[0]["unbacked"])

    is_whole = within(20, lambda: unbacked() == 0 and a.lane(b)["counters"]["hold_out"]["captured"] == owed)
    gain, loss = Decimal(b.get("/v1/books")[0]["equity"]), Decimal(a.lane(b)["loss"])
    return is_whole and gain == loss == 0 and codes == [3, 7, 0, 3, 0, 0], (
        f"expected the restored node to collect just the 4 that it was paid; saw {unbacked()} stay unbacked, "
        f"a gain of {gain}, its peer lose {loss}, and the claims exit with {codes}"
    )


run(case)
