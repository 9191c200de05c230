"""A maker that is paused, or at its position limit, refuses swaps while its status shows no problem."""

from firm import must, run
from operators import Network, need


def case(net: Network) -> tuple[bool, str, str]:
    way = net.corridor("100 USD", "13000 KES", '{"KES": "0.00775"}', position_limits={"USD": "10", "KES": "130000"})

    def problems() -> list[str]:
        return list(way.maker.get("/v1/status")["problems"])

    need("a maker with no problem", lambda: not problems())
    way.maker.must("maker", "pause")
    seen = [problems()]
    way.maker.must("maker", "resume")
    seen.append(problems())
    need("swaps of 9.95 USD", lambda: way.quote("9.95"))
    must(way.sender, "POST", "/v1/accounts/main/payments", {"key": "k", "to": way.receiver.address, "amount": "9.95"})
    seen.append(problems())
    words = [[word for word in ("paused", "buy only 0.0") if word in "".join(it)] for it in seen]
    return words == [["paused"], [], ["buy only 0.0"]], "a problem for the pause and for the limit", str(seen)


run(case)
