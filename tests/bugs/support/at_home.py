"""Nodes whose customers pay each other."""

from firm import open_account
from operators import Corridor, Network, Node, carries, link, need
from restores import restore_site


def set_budget(node: Node) -> None:
    """For firm quotes from USD."""
    node.net.hubs[0].must("ledger", "deposit", node.invite, "2000", "USD")
    need("a budget", lambda: node.run("budget", "set", "1000", "USD").code == 0)


def shop_in_dollars(net: Network, money: str) -> tuple[Node, Node, str]:
    """A node with a shop and with amina, who has `money`. Gives the node, its peer and the shop's address."""
    a, b = net.line(2)
    shop, _ = open_account(a, "shop")
    set_budget(a)
    open_account(a, "amina", money)
    return a, b, shop


def shop_in_euros(net: Network) -> tuple[Corridor, str]:
    """The corridor's sender has a shop, which its dollars reach through the maker. Gives the shop's address too."""
    way = net.corridor("1000 USD", "1000 EUR", '{"EUR": "1"}')
    net.hubs[0].deposit(way.sender, "5000 EUR")
    link(way.sender, way.maker, "1000 EUR@york")
    shop = way.sender.open_account("shop", "EUR")
    need("a quote", lambda: way.sender.quote(shop, "100"))
    return way, shop


def restore_beside(node: Node, peer: Node) -> None:
    """Returns once it serves again. The restore is not finished."""
    restore_site(node)
    node.must("token", "reset")
    need("the link", lambda: carries(node, peer), 60)


def listed_keys(node: Node) -> list[str]:
    return [it["payment"]["order"]["key"] for it in node.must("restore", "--undecided", "--json").json()]


def cancel_is_honest(node: Node, path: str) -> bool:
    """Cancels the payment at `path`. Either that fails it, or the node says to ask again and leaves it pending."""
    status = node.api("POST", f"{path}/cancel")[0]
    return (status, node.get(path)["state"]) in [(200, "failed"), (429, "pending")]
