"""A payout that comes back to a full account raises two `payout` events with the state `returned`, under two ids.

With --control the account has room.
"""

import time

from firm import CONTROL, call, must, open_account, run
from operators import need


def case(net):
    hub = net.hub("york", "USD:2")
    a, b = net.node("a", hub, "1000 USD"), net.node("b", hub, "10 USD")
    events = []
    hook = net.serve(lambda body: events.extend(body["events"]) or 200)
    a.add_settings(f'[webhooks.shop]\nurl = "{hook}"\nsecret = "0123456789abcdef0123"')
    a.restart()
    open_account(a, "carol", "100", ceiling="1000" if CONTROL else "100")
    order = {"key": "rent", "amount": "60", "to": b.key, "memo": "landlord"}
    state = lambda: call(a, "POST", "/v1/accounts/carol/payouts", order)[1].get("state")
    b.stop()
    need("the payout", lambda: state() == "paid")
    must(a, "POST", "/v1/accounts/carol/credits", {"key": "wages", "amount": "60"})
    b.start()
    need("the return", lambda: state() != "paid")
    must(a, "PUT", "/v1/accounts/carol", {"method": "USD@york", "ceiling": "1000"})
    for review in a.get("/v1/reviews")["reviews"]:
        must(a, "POST", f"/v1/accounts/carol/reviews/{review['id']}/release")
    time.sleep(2)
    ids = {it["id"] for it in events if it["type"] == "payout" and "returned" in it["data"]["state"]}
    return len(ids) == 1, "one event for the return", f"{len(ids)}"


run(case)
