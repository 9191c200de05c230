"""A payment to a node that has no account at its hub fails with advice that cannot help, and no status names the cause.

With --control the node has an account from the start.
"""

from firm import CONTROL, pay, run
from operators import Network, Node, link, need, within


def case(net: Network) -> tuple[bool, str, str]:
    a, b = net.line(2)
    c = Node(net, "c", "init", "c", "--hub", net.main_hub.invite, "--asset", "USD")
    c.start()
    if CONTROL:
        net.main_hub.deposit(c, "1000 USD")
        link(b, c, "1000 USD")
    else:
        b.add_peer(c, "1000 USD")
        c.add_peer(b, "1000 USD")

    def explain() -> list[bool]:
        return [any("has no account" in it for it in node.get("/v1/status")["problems"]) for node in (b, c)]

    need("a route", lambda: a.quote(c.address, "1"))
    named = CONTROL or within(20, lambda: all(explain()))
    failure = pay(a, "main", "k", c.address, "5", mode="atomic", payee={"name": "Bo"}, timeout_s=3)["failure"] or {}
    is_advised = CONTROL or (failure.get("cause") == "no_hub_account" and "auto" not in failure["advice"])
    asks_for_more = "higher hold" in b.must("treasury").out
    net.main_hub.must("ledger", "deposit", c.invite, "1", "USD")
    is_mended = within(60, lambda: a.pay(c.address, "1").complete and not any(explain()))
    seen = f"named: {named}; {failure}; the treasury asks for more: {asks_for_more}; mended by a deposit: {is_mended}"
    return named and is_advised and not asks_for_more and is_mended, "the cause to be named", seen


run(case)
