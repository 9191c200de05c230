"""Checks Tallow's promises from outside. docs/promises.md lists them."""

import argparse
import asyncio
import multiprocessing
import random
import shutil
import socket
import sys
import tempfile
from pathlib import Path

from doctor import catches_doctored_records
from evidence import Evidence
from machine import Machine
from plan import DOOMED, PLAIN, STANDBYS, TRIALS, Plan
from programs import Programs
from record import Record, read_events
from run import BUSY_S, QUIET_S, Load, Run
from trials import TRIAL_NODES, Trials
from verdict import judge

FIRST_PORT = 9000
PORTS_PER_NODE = 60


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="checker", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="drive a network; on one machine, check it too")
    run.add_argument("--tallow", type=Path, default=Path("target/release/tallow"))
    run.add_argument("--upgrade-from", type=Path, help="the previous release, from which each process moves in turn")
    forms = run.add_mutually_exclusive_group()
    forms.add_argument("--standbys", action="store_true", help="give every hub and honest node a standby")
    forms.add_argument("--doomed", action="store_true", help="the same, and lose the last of --hosts for good")
    run.add_argument(
        "--quiet", action="store_true", help="with quiet spells, long outages, hung disks and late clients"
    )
    run.add_argument("--pieces", action="store_true", help="send hostile nodes remittances in pieces")
    run.add_argument("--seed", type=int, default=1)
    run.add_argument("--nodes", type=int, default=8, help="honest nodes, 6 or more")
    run.add_argument("--seconds", type=float, default=60, help="of traffic and faults")
    run.add_argument("--rate", type=float, default=100, help="requests a second, in all")
    run.add_argument("--gap", type=float, default=1.5, help="mean seconds between faults")
    run.add_argument("--dir", type=Path, help="keeps the processes' folders and logs")
    run.add_argument("--record", type=Path, help="default: `record` in the folder")
    run.add_argument("--hosts", help="every machine, as HOST or HOST:FIRST_PORT, with commas")
    run.add_argument("--machines", type=int, help="play so many machines on this one, in place of --hosts")
    run.add_argument("--index", type=int, default=0, help="this machine's place in --hosts")
    check = commands.add_parser("check", help="check the records of every machine")
    check.add_argument("records", type=Path, nargs="+")
    for command in (run, check):
        command.add_argument("--doctor", action="store_true", help="also show that doctored records fail")
    return parser


def _free_ports(count: int) -> int:
    """The first of `count` free ports, below those that the system hands out."""
    while True:
        first = random.randrange(20_000, 32_000 - count)
        try:
            for port in range(first, first + count):
                socket.create_server(("127.0.0.1", port)).close()
        except OSError:
            continue
        return first


def _loopback(nodes: int, machines: int = 1) -> list[str]:
    each = nodes * PORTS_PER_NODE
    first = _free_ports(each * machines)
    return [f"127.0.0.1:{first + each * index}" for index in range(machines)]


def _hosts(options: argparse.Namespace) -> list[str]:
    if not options.hosts:
        return _loopback(options.nodes)
    parts = [host.partition(":") for host in options.hosts.split(",")]
    return [f"{socket.gethostbyname(name)}:{port or FIRST_PORT}" for name, _, port in parts]


def _drive(options: argparse.Namespace, root: Path, path: Path) -> None:
    record = Record(path)
    form = STANDBYS if options.standbys else DOOMED if options.doomed else PLAIN
    network = {"seed": options.seed, "nodes": options.nodes, "hosts": _hosts(options), "form": form}
    if any(not network.items() <= start.items() for start in record.earlier_of("start")):
        sys.exit(f"{path} is the record of another run")
    if not record.earlier and (root / "operator.key").exists():
        sys.exit(f"{root} holds the books of another run")
    record.add("start", index=options.index, **network)
    programs = Programs(options.tallow.resolve())
    if options.upgrade_from and not record.earlier_of("upgrade"):
        programs.old = options.upgrade_from.resolve()
    machine = Machine(Plan(**network), options.index, programs, root, record)
    asyncio.run(Run(machine, Load(options.seconds, options.rate, options.gap, options.quiet, options.pieces)).run())
    if options.index == 0 and form == PLAIN:
        shutil.rmtree(root / "trials", ignore_errors=True)
        plan = Plan(options.seed, TRIAL_NODES, _loopback(TRIAL_NODES), TRIALS)
        asyncio.run(Trials(Machine(plan, 0, programs, root / "trials", record)).run())


def _drive_machines(options: argparse.Namespace, root: Path) -> list[Path]:
    """Each is a process of its own, with its own folder and record. Gives the records that outlive the run."""
    hosts, children = ",".join(_loopback(options.nodes, options.machines)), []
    folders = [root / f"machine{index}" for index in range(options.machines)]
    for index, folder in enumerate(folders):
        folder.mkdir(exist_ok=True)
        own = argparse.Namespace(**vars(options) | {"hosts": hosts, "index": index})
        children.append(
            multiprocessing.get_context("fork").Process(target=_drive, args=(own, folder, folder / "record"))
        )
        children[-1].start()
    for index, child in enumerate(children):
        child.join()
        if child.exitcode:
            facts = {"code": child.exitcode, "log": "any traceback is above"}
            Record(folders[0] / "record").add("exit", process=f"the driver of machine {index}", **facts)
    return [folder / "record" for folder in folders[: len(folders) - options.doomed]]


def _check(paths: list[Path], doctor: bool) -> bool:
    evidence = Evidence([event for path in paths for event in read_events(path)])
    return judge(evidence) and (not doctor or catches_doctored_records(evidence))


def main() -> bool:
    options = _parser().parse_args()
    if options.command == "check":
        return _check(options.records, options.doctor)
    if options.hosts and not options.dir:
        sys.exit("--hosts needs --dir")
    if options.quiet and options.seconds < BUSY_S + QUIET_S:
        sys.exit(f"--quiet needs {BUSY_S + QUIET_S} --seconds or more")
    if options.quiet and options.upgrade_from:
        sys.exit("--upgrade-from needs steady traffic, so it does not go with --quiet")
    if options.machines and (options.hosts or options.record):
        sys.exit("--machines takes neither --hosts nor --record")
    if options.doomed and (options.machines or len((options.hosts or "").split(","))) < 2:
        sys.exit("--doomed needs two or more --hosts or --machines")
    root = (options.dir or Path(tempfile.mkdtemp(prefix="tallow-checker-"))).resolve()
    root.mkdir(parents=True, exist_ok=True)
    if options.machines:
        paths = _drive_machines(options, root)
    else:
        _drive(options, root, *(paths := [options.record or root / "record"]))
    if options.hosts:
        return True
    passed = _check(paths, options.doctor)
    if passed and not options.dir:
        shutil.rmtree(root)
    else:
        print(f"The logs are in {root}")
    return passed


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
