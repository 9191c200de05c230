"""A policy under which every movement of money waits for Ann."""

from operators import Node


def require_approval(node: Node) -> str:
    """Gives her token."""
    made = node.net.must("token", "new", "--json").json()
    node.must("token", "add", "ann", "--role", "approver", "--hash", made["hash"])
    node.must("policy", "set")
    return str(made["token"])


def waiting(node: Node) -> str:
    """The id of the only request that waits."""
    (approval,) = node.get("/v1/approvals")["waiting"]
    return str(approval["id"])
