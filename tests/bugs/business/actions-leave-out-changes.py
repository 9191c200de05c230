"""`GET /v1/actions` does not show that a member of staff threw away a webhook's event, nor a read-only token's refused change.

--control has the same people make, and be refused, other changes.
"""

from firm import CONTROL, call, must, open_account, run
from operators import need


def case(net):
    node = net.node("a", net.hub("york", "USD:2"), "1000 USD")
    open_account(node, "amina", "77")
    node.add_settings(
        f'[webhooks.ledger]\nurl = "{net.serve(lambda body: 400)}"\nsecret = "0123456789abcdef"\naccount = "amina"'
    )
    need("a refused event", lambda: node.get("/v1/webhooks").get("ledger", {}).get("refused"))
    event = node.get("/v1/webhooks")["ledger"]["events"][0]["event"]["id"]
    carol = must(node, "PUT", "/v1/tokens/carol", {})["token"]
    dave = must(node, "PUT", "/v1/tokens/dave", {"read_only": not CONTROL})["token"]

    must(node, "DELETE", "/v1/accounts/amina/fee" if CONTROL else f"/v1/webhooks/ledger/events/{event}", token=carol)
    status, _ = call(node, "POST", "/v1/capital/USD@york/withdrawals", {"key": "w", "amount": "900"}, dave)
    print(f"refused events left: {node.get('/v1/webhooks')['ledger']['refused']}; dave's withdrawal got {status}")
    names = sorted(filter(None, (entry["action"]["by"] for entry in node.get("/v1/actions")["entries"])))
    return names == ["carol", "dave"], "an action by carol and one by dave", f"actions by {names}"


run(case)
