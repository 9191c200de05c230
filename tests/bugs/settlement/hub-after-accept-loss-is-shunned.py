"""A busy hub that lost two copies starts with accept_loss, but its active nodes never trust its books again.

The copy that is left lacks a deposit, a withdrawal, and the top-ups and captures of 3,000 of payments. Afterwards the
nodes must say what is missing, pay and settle again, and credit a new deposit once. With --control nothing is missing.
"""

import shutil
import signal
import time
import tomllib

from operators import link, need, within
from wire import CONTROL, run


def case(net):
    hub = net.hub("york", "USD:2")
    a, b = net.node("a", hub, "10000 USD"), net.node("b", hub, "10000 USD")
    link(a, b, "1000 USD")

    def has_hub():
        return all(node.get("/v1/status")["hub_accounts"][0]["hub_up"] for node in (a, b))

    def is_settled():
        counters = b.lane(a)["counters"]
        return counters["hold_in"]["captured"] == counters["earned"]

    def pay():
        return all(a.pay(b.address, "100", 20).complete for _ in range(30))

    def work():
        need("payments", pay)
        hub.deposit(a, "50 USD")
        order = {"key": "cash", "amount": "7"}
        need("a withdrawal", lambda: b.api("POST", "/v1/accounts/main/withdrawals", order)[1]["state"] == "paid")
        need("captures", is_settled)

    if CONTROL:
        work()
    time.sleep(3)  # Its own disk is written about once a second.
    hub.stop(signal.SIGTERM)
    shutil.copytree(hub.folder / "data", net.folder / "left")
    hub.start()
    need("the hub", has_hub)
    if not CONTROL:
        work()
    hub.stop()
    hub.stop_mirrors()
    for config in hub.folder.glob("mirror-*/tallow.toml"):
        settings = tomllib.loads(config.read_text())
        shutil.rmtree(config.parent / settings.get("process", settings)["data"])
    shutil.rmtree(hub.folder / "data")
    shutil.move(net.folder / "left", hub.folder / "data")
    hub.accept_loss()
    hub.start()
    expected = "both nodes use the hub again, and say what is missing"
    if not within(20, has_hub):
        return False, expected, "they count it as down"
    hub.restart()
    hub.deposit(a, "1 USD")
    works = pay() and within(20, is_settled)
    to_check = [it["amount"] for it in hub.must("ledger", "withdrawals", "--json").json() if it["note"]]
    said = CONTROL or ("50.00 USD@york less" in a.log.read_text() and to_check == ["7.00"])
    books = [(node.balance(), node.get("/v1/books")[0]["equity"]) for node in (a, b)]
    is_right = [balance for balance, _ in books] == [4051, 15993]
    return works and said and is_right, expected, f"settled: {works}, said: {said}, balances and equity: {books}"


run(case)
