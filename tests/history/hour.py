"""With retention on, each disk grows by its archive, and a node's by at most 40 bytes a payment more.

The argument is how many minutes to pay for, at a thousand payments a second. An hour takes 4 GB of disk.
"""

import statistics
import sys
import time

from cents import BATCH, CENT, megabytes, pay, retain_nothing
from operators import network
from restores import copies

MOST_BYTES_EACH = {"node": 40, "mirror 1": 2, "mirror 2": 2}
ARCHIVE_BYTES_EACH = (150, 230)  # About 190.
SAMPLE_S = 5
FILLING_S = 600  # Until each disk has begun to drop.

with network() as net:
    seconds, nodes = 60 * int(sys.argv[1]), net.line(2, "1000000 USD", "5000 USD")
    disks = {(node.name, kind): folder for node in nodes for kind, folder in zip(MOST_BYTES_EACH, copies(node))}
    paid: list[int] = []
    sizes: dict[tuple[str, str], list[int]] = {disk: [] for disk in disks}
    archives: dict[tuple[str, str], list[int]] = {disk: [] for disk in disks}
    for node in nodes:
        retain_nothing(node)
    began = time.monotonic()
    for second in range(seconds):
        time.sleep(max(0, began + second - time.monotonic()))
        pay(nodes[0], nodes[1].address, second * BATCH)
        if second >= FILLING_S and second % SAMPLE_S == 0:
            paid.append(second * BATCH)
            for disk, folder in disks.items():
                archives[disk].append(sum(map(megabytes, folder.glob("archive-*"))))
                sizes[disk].append(megabytes(folder) - archives[disk][-1])
        if second % FILLING_S == 0:
            print(f"{second // 60} min: {[megabytes(folder) for folder in disks.values()]} MB")
    holds = nodes[1].balance() == 1_000_000 + seconds * BATCH * CENT
    print(f"{seconds * BATCH} payments in {time.monotonic() - began:.0f} s. Each arrived once: {holds}")
    for (name, kind), taken in sizes.items():
        each = statistics.linear_regression(paid, taken).slope * 1e6
        holds &= each <= MOST_BYTES_EACH[kind]
        archived = statistics.linear_regression(paid, archives[name, kind]).slope * 1e6
        holds &= ARCHIVE_BYTES_EACH[0] <= archived <= ARCHIVE_BYTES_EACH[1]
        print(f"{name}'s {kind}: {min(taken)} to {max(taken)} MB, and {each:.1f} bytes a payment, beside the archive")
    print(f"the store: {megabytes(net.folder / 'store')} MB")
sys.exit(not holds)
