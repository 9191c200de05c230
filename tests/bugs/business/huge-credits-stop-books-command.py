"""Once balances add up to more than any one amount may be, `tallow books` cannot read the node's answer.

Two accounts are each credited with the largest amount. With --control only one is, and with half of that.
"""

from firm import CONTROL, open_account, run
from operators import Network

LARGEST = 2**100 // 10**9


def case(net: Network) -> tuple[bool, str, str]:
    node = net.node("a", net.hub("york", "USD:2"), "100 USD")
    for name, money in [("one", LARGEST // 2)] if CONTROL else [("one", LARGEST), ("other", LARGEST)]:
        open_account(node, name, str(money))
    books = node.run("books")
    return books.code == 0, "the books", f"exit code {books.code}: {books.last_line}"


run(case)
