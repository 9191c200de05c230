"""Each layout that the guides of the previous release describe is upgraded under load as docs/guides/upgrading.md says.

Nothing is lost, and nobody ends up with fewer copies.
The mirrors' own machines are played by 127.0.0.2. With --control only the layout without a standby runs.
With --hubs each is a hub's, which takes deposits while two nodes of the previous release pay each other through it.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from frame import run
from journal_rig import Credits, Instance, Process, Site, endpoints
from operators import DIRECT, HOST, Hub, Network, Output, link, need, within
from programs import PREVIOUS_RELEASE

ELSEWHERE = "127.0.0.2"
# The mirrors, where they are, the spares and the standbys.
LAYOUTS = [(2, HOST, 0, 0), (3, ELSEWHERE, 1, 0), (3, HOST, 1, 1), (3, HOST, 0, 1), (3, HOST, 0, 2)]


class HubInstance(Instance):
    """Its credits are deposits, to the account of its own operator."""

    def is_ready(self) -> bool:
        return within(
            0, lambda: DIRECT.open(f"http://{self.settings['monitor']['listen']}/ready", timeout=5).close() is None
        )

    def journal(self) -> Any:
        if not (status := self.run("status", "--json")).out:
            raise ConnectionError(status.last_line)
        return status.json()["journal"]

    def credit(self, amount: str = "1", timeout: float = 3, key: str | None = None) -> bool:
        keyed = ["--key", key] if key else []
        return (
            self.is_ready() and not self.ledger("deposit", self.settings["hub"]["operator"], amount, "USD", *keyed).code
        )

    def balance(self) -> float:
        return float(self.ledger("balances", self.settings["hub"]["operator"], "--json").json()[0][1]["available"])

    def ledger(self, *words: str) -> Output:
        key = next(file for folder in self.config.parents if (file := folder / "operator.key").exists())
        return self.run("ledger", *words, "--operator-key", str(key))


class HubSite(Site):
    instance = HubInstance

    @staticmethod
    def operator(net: Network, _hub: Hub, name: str) -> Hub:
        hub = Hub(net, name, "init-hub", name, "--asset=USD:2")
        hub.add_config(f'[monitor]\nlisten = "{HOST}:{hub.port + 1}"\ntoken = "{hub.key}"')
        return hub


def restart(process: Process) -> None:
    process.process.terminate()
    process.process.wait()
    process.start()


def primary_of(instances: list[Instance]) -> Instance:
    need("a primary", lambda: any(it.is_mirrored() for it in instances), 60)
    return next(it for it in instances if it.is_ready())


def upgrade(site: Site) -> str | None:
    """What went wrong, if anything did."""
    instances = [site.primary, *site.standbys]
    credits = Credits(instances)
    credits.start()
    for mirror in [*site.mirrors, *site.spares]:
        restart(mirror)
        time.sleep(1)
        primary = primary_of(instances)
    for standby in (it for it in instances if it is not primary):
        restart(standby)
    if site.standbys:
        time.sleep(4)
        need("a takeover to be possible", primary.can_take_over, 60)
    primary.set("mirrors", endpoints(site.mirrors))
    restart(primary)
    time.sleep(1)
    need("every mirror to vote", lambda: len(primary_of(instances).journal()["mirrors"]) == len(site.mirrors), 60)
    if site.standbys:
        # The point of it all: a primary and a mirror can now be lost together.
        need("a takeover to be possible", lambda: primary_of(instances).can_take_over(), 60)
        primary_of(instances).kill()
        site.mirrors[-1].kill()
    before = credits.confirmed
    need("more credits", lambda: credits.confirmed > before + 20, 60)
    credits.is_to_end = True
    credits.join()
    balance = int(next(it for it in instances if it.is_ready()).balance())
    return None if balance == credits.confirmed else f"{balance} of {credits.confirmed}"


def upgrade_hub(net: Network, site: HubSite, new: Path) -> str | None:
    """The hold is so small that no five payments pass without the hub."""
    payer, payee = (net.node(site.node.name + name, site.node, "100000 USD") for name in "ab")
    link(payer, payee, "40 USD")
    net.binary, outcomes = new, []
    with ThreadPoolExecutor() as pool:
        upgrading = pool.submit(upgrade, site)
        while not upgrading.done():
            outcomes.append(payer.pay(payee.address, "10"))
            time.sleep(0.1)
    outcomes.append(last := payer.pay(payee.address, "200", 60, mode="auto"))
    delivered = sum(outcome.delivered for outcome in outcomes)
    is_right = last.complete and (payer.balance() + delivered, payee.balance() - delivered) == (100000, 100000)
    return upgrading.result() or (None if is_right else f"{last}, and {payee.balance()} after {delivered} arrived")


def case(net: Network, control: bool) -> tuple[bool, str]:
    new, old = net.binary, PREVIOUS_RELEASE
    net.binary = old
    hub, faults = net.hub("york", "USD:2"), []
    for number, (mirrors, host, spares, standbys) in enumerate(LAYOUTS[:1] if control else LAYOUTS):
        net.binary = old
        layout = (f"n{number}", mirrors, spares, standbys, host)
        if "--hubs" in sys.argv:
            fault = upgrade_hub(net, HubSite(net, hub, *layout).start(60), new)
        else:
            site, net.binary = Site(net, hub, *layout).start(60), new
            fault = upgrade(site)
        if fault:
            faults.append(f"{LAYOUTS[number]}: {fault}")
    return not faults, f"expected as much as was confirmed in each layout; saw {faults or 'that'}"


run(case)
