"""A start on a disk with room for the archive, but not for its index, fences the running copy and then fails.

A node with 40,000 payments runs. It is started from its two files on a disk that has a little more room than its
archive takes. Nothing serves afterwards. With --control the disk has less room than the archive.
The disk is a tmpfs that only the new process sees, so this needs `unshare` and user namespaces.
"""

import shutil
import subprocess
import time

from journal_rig import Instance, Site, run
from operators import SetupError, need, within


def case(net, control):
    site = Site(net, net.hub("york", "USD:2")).start()
    old, to = site.primary, site.node.open_account("bob", "USD")
    need("a credit", lambda: old.credit("100000"))
    site.node.pay_batch([{"key": f"k{n}", "to": to, "amount": "1"} for n in range(40_000)])
    time.sleep(3)
    archive = sum(file.stat().st_size for file in old.data.glob("archive-*"))
    folder = net.folder / "moved"
    folder.mkdir()
    for name in ("secret.key", "tallow.toml"):
        shutil.copy(site.node.folder / name, folder)
    new, port = Instance(net, "node", folder / "tallow.toml"), net.ports()
    text = new.config.read_text()
    new.config.write_text(
        text.replace(f":{site.node.port}", f":{port}").replace(f":{site.node.port + 1}", f":{port + 1}")
    )
    size = int(archive * (0.8 if control else 1.3))
    new.data.mkdir()
    small = f'mount -t tmpfs -o size={size} small "$0" || exit 99; exec "$1" node --config "$2"'
    with new.log.open("wb") as log:
        command = ["unshare", "-rm", "sh", "-c", small, new.data, net.binary, new.config]
        new.process = subprocess.Popen(command, env=net.environment, stdout=log, stderr=log)
    net.cleanup.callback(new.process.wait)
    net.cleanup.callback(new.process.kill)
    within(20, lambda: new.process.poll() is not None)
    time.sleep(1)
    if new.process.poll() == 99 or "unshare" in new.log.read_text():
        raise SetupError("no tmpfs can be mounted")
    seen = f"new copy: exit {new.process.poll()} ({new.log.read_text().splitlines()[-1]}); running copy: exit {old.process.poll()}"
    return not (
        old.credit() or new.credit()
    ), f"expected one copy to serve (archive {archive}, disk {size}); seen: {seen}"


run(case)
