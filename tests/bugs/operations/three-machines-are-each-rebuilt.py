"""The guides to going live and failing over, on three addresses that are not loopback, with TLS.

Each machine in turn is destroyed, and rebuilt from the saved files alone. The control destroys none.
The addresses exist only in a network namespace of the script's own, which has no way out.
"""

import os
import re
import shutil
import subprocess
import sys
from decimal import Decimal
from pathlib import Path

from frame import run
from machines import NEW_KEY, TLS, openssl
from operators import Network, Output, need, within

ONE, TWO, THREE = HOSTS = ["192.0.2.1", "192.0.2.2", "192.0.2.3"]
PATIENCE_S = 90

if "TALLOW_HAS_ADDRESSES" not in os.environ:
    adds = "".join(f" && ip address add {host} dev lo" for host in HOSTS)
    command = ["unshare", "--net", "sh", "-c", f'ip link set lo up{adds} && exec "$@"', "sh", sys.executable, *sys.argv]
    os.execvpe("unshare", command, os.environ | {"TALLOW_HAS_ADDRESSES": "1"})


class Machine:
    def __init__(self, net: Network, host: str) -> None:
        self.net, self.host, self.folder = net, host, net.folder / host
        self.node, self.mirror = self.folder / "node", self.folder / "mirror"
        self.config, self.saved = self.node / "tallow.toml", net.folder / f"saved-{host}"
        self.processes: list[subprocess.Popen[bytes]] = []
        self.folder.mkdir()

    def start(self, role: str) -> None:
        log, home = self.net.folder / f"{self.host}-{role}.log", {"XDG_STATE_HOME": str(self.folder / "state")}
        # Real machines have a network each, and listen on all of it.
        config = self.folder / role / "tallow.toml"
        config.write_text(config.read_text().replace('"0.0.0.0:', f'"{self.host}:'))
        self.processes.append(self.net.spawn(role, config, log, home))

    def save(self) -> None:
        self.saved.mkdir(exist_ok=True)
        for name in ("secret.key", "tallow.toml", "cert.pem", "key.pem"):
            shutil.copy(self.node / name, self.saved)

    def destroy(self) -> None:
        for process in self.processes:
            process.kill()
        while self.processes:
            self.processes.pop().wait()
        shutil.rmtree(self.folder)


class Dana:
    def __init__(self, net: Network, hub_invite: str) -> None:
        self.net, self.machines = net, [Machine(net, host) for host in HOSTS]
        one, two = self.instances = self.machines[:2]
        places = ("--address", f"{ONE}:7700", "--standby", f"{TWO}:7700", "--mirror", f"{THREE}:7700")
        made = net.must("init", "dana", "--hub", hub_invite, *places, "--dir", one.node, "--json").json()
        self.invite, self.key = made["invite"], made["key"]
        shutil.move(one.node / "standby", two.node)
        for number, machine in enumerate(self.machines, 1):
            shutil.move(one.node / f"mirror-{number}", machine.mirror)
            machine.start("mirror")

        names = f"-addext subjectAltName=IP:{ONE},IP:{TWO}"
        openssl(net.folder, f"req -x509 {NEW_KEY} -subj /CN=dana {names} -days 30 -keyout key.pem -out cert.pem")
        for own, other in ((one, two), (two, one)):
            for name in ("cert.pem", "key.pem"):
                shutil.copy(net.folder / name, own.node)
            api = f'listen = "{own.host}:7701"\n{TLS}\nother_urls = ["https://{other.host}:7701"]'
            text = re.sub(r"(?m)^other_urls = .*\n", "", own.config.read_text())
            need("an API on loopback", lambda: 'listen = "127.0.0.1:7701"' in text, 0)
            own.config.write_text(text.replace('listen = "127.0.0.1:7701"', api))
            own.start("node")

    def run(self, at: Machine, *arguments: str | Path) -> Output:
        return self.net.run(*arguments, "--config", at.config)

    def must(self, at: Machine, *arguments: str | Path) -> Output:
        return self.net.must(*arguments, "--config", at.config)

    def journal(self, at: Machine) -> dict:
        status = self.run(at, "status", "--json")
        return status.json()["journal"] if status.code == 0 else {}

    def is_safe(self) -> bool:
        return all(
            (journal.get("standby") or {}).get("can_take_over")
            and len(journal["mirrors"]) == 3
            and all(mirror["caught_up"] for mirror in journal["mirrors"])
            for journal in map(self.journal, self.instances)
        )

    def primary(self) -> Machine:
        def is_ready(machine: Machine) -> bool:
            ask = ["curl", "--fail", "--noproxy", "*", "--cacert", "cert.pem", f"https://{machine.host}:7701/ready"]
            return subprocess.run(ask, cwd=self.net.folder, capture_output=True, check=False).returncode == 0

        ready: list[Machine] = []
        need("a primary", lambda: ready.extend(filter(is_ready, self.instances)) or ready, PATIENCE_S)
        return ready[0]

    def rebuild(self, lost: Machine) -> None:
        """The mirror's key was not saved, so it is replaced. The instance starts from a config that names the old one."""
        place = f"{lost.host}:{7702 if lost in self.instances else 7700}"
        made = self.net.must("init-mirror", "--address", place, "--client", self.key, "--dir", lost.mirror)
        lost.start("mirror")
        self.must(
            self.primary(), "mirrors", "add", re.findall(r"(?m)^Mirror\s+(\S+)", made.out)[0], "--instead-of", place
        )
        if lost in self.instances:
            shutil.copytree(lost.saved, lost.node)
            lost.start("node")


def case(net: Network, control: bool) -> tuple[bool, str]:
    hub = net.hub("york", "USD:2")
    bob, dana = net.node("bob", hub, "100 USD"), Dana(net, hub.invite)
    one, two = dana.instances
    need("a takeover to be possible", dana.is_safe, PATIENCE_S)
    (net.folder / "store").mkdir()
    for machine in dana.instances:
        dana.must(machine, "backup", "set", net.folder / "store")
        machine.save()
    hub.must("ledger", "deposit", dana.invite, "1000", "USD", "--customer", "main")
    dana.must(one, "peer", "add", bob.invite, "--hold", "100 USD")
    bob.must("peer", "add", dana.invite, "--hold", "100 USD")
    need("a route", lambda: dana.run(one, "quote", bob.address, "1", "USD").code == 0, PATIENCE_S)

    keys: list[str] = []

    def pays_all(at: Machine) -> bool:
        """One more payment, and a repeat of each earlier one."""
        keys.append(f"payment-{len(keys)}")
        order = ("pay", bob.address, "10", "USD", "--key")
        return all(within(PATIENCE_S, lambda: dana.run(at, *order, key).code == 0) for key in keys)

    need("a payment", lambda: pays_all(one), 0)
    first = dana.primary()
    # Each instance is lost while it is the primary.
    for lost in [] if control else [first, two if first is one else one, dana.machines[2]]:
        lost.destroy()
        if not pays_all(two if lost is one else one):
            return False, f"expected payments to go on without {lost.host}; they did not"
        dana.rebuild(lost)
        if not within(PATIENCE_S, dana.is_safe):
            return False, f"expected a takeover to be possible once {lost.host} was rebuilt; saw {dana.journal(one)}"
        for machine in dana.instances:
            dana.must(machine, "mirrors", "save")
            machine.save()

    dana.must(one, "handover")
    is_paid = pays_all(one)
    left = Decimal(dana.must(one, "balance", "--json").json()["balances"][0]["balance"])
    is_backed_up = within(PATIENCE_S, lambda: dana.run(two, "backup", "verify").code == 0)
    seen, paid = (is_paid, left, bob.balance(), is_backed_up), 10 * len(keys)
    wanted = (True, 1000 - paid, 100 + paid, True)
    return seen == wanted, f"expected each payment once and a sound backup, {wanted}; saw {seen}"


run(case)
