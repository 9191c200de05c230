"""Starts, signals and watches this machine's nodes, hubs and mirrors."""

import asyncio
import ctypes
import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

from configs import config_text
from plan import Plan, Process
from programs import Programs
from record import Record

PR_SET_PDEATHSIG = 1
LIBC = ctypes.CDLL(None)
WATCH_S = 0.5
HUNG_DISK_SHIM = Path(__file__).parents[1] / "hung-disk.c"


def _die_with_parent() -> None:
    LIBC.prctl(PR_SET_PDEATHSIG, signal.SIGKILL)


class Processes:
    def __init__(self, programs: Programs, root: Path, record: Record) -> None:
        self._programs, self.root, self._record = programs, root, record
        self._running: dict[Process, subprocess.Popen[bytes]] = {}
        self._started: set[Process] = set()
        self._preload: dict[str, str] = {}

    def make_disks_hangable(self) -> None:
        """For the processes that start from now on. It needs `cc`."""
        shim = self.root / "hung-disk.so"
        subprocess.run(["cc", "-shared", "-fPIC", HUNG_DISK_SHIM, "-o", shim, "-ldl"], check=True)
        self._preload = {"LD_PRELOAD": str(shim)}

    async def hang_disk(self, process: Process, seconds: float) -> None:
        self.disk(process, "hung").touch()
        await asyncio.sleep(seconds)
        self.disk(process, "hung").unlink()

    def write_files(self, plan: Plan) -> None:
        """Writes every machine's files, since `tallow ledger` finds a hub by its config."""
        for process in plan.processes:
            folder = self.root / process.name
            folder.mkdir(parents=True, exist_ok=True)
            self.disk(process, "hung").unlink(missing_ok=True)
            _write_private(folder / "key", process.key.file_text)
            _write_private(folder / "tallow.toml", config_text(plan, process))
            (folder / "first-start").touch()
            if process.role == "hub":
                _write_private(folder / "operator.key", plan.operator.file_text)
        _write_private(self.root / "operator.key", plan.operator.file_text)

    def start(self, process: Process) -> None:
        if process in self._started or self._record.earlier:
            self._record.add("restart", process=process.name)
        self._started.add(process)
        self._running[process] = self._spawn(process, "tallow.toml")

    def log(self, process: Process) -> str:
        return (self.root / process.name / "log").read_text(errors="replace")

    def start_on_backup(self, process: Process) -> None:
        self._running[process] = self._spawn(process, self._variant(process, "backup"))

    def start_accepting_loss(self, process: Process) -> None:
        self.restore(process, "--without-backup")
        self._running[process] = self._spawn(process, "tallow.toml")

    def restore(self, process: Process, option: str) -> None:
        restore = ["restore", option, "--config", str(self.root / process.name / "tallow.toml")]
        subprocess.run([self._programs.of(process), *restore], check=True, stdout=subprocess.DEVNULL)

    def _variant(self, process: Process, disk: str, listen: str | None = None) -> str:
        """Writes a config that names another data folder, and gives the file's name."""
        folder = self.root / process.name
        config = (folder / "tallow.toml").read_text().replace('"data"', f'"{disk}"')
        if listen:
            config = re.sub(r'listen = ".*"', f'listen = "{listen}"', config)
        _write_private(folder / f"{disk}.toml", config)
        return f"{disk}.toml"

    def _spawn(self, process: Process, config: str) -> subprocess.Popen[bytes]:
        folder = self.root / process.name
        with (folder / "log").open("ab") as log:
            return subprocess.Popen(
                [self._programs.of(process), process.command, "--config", folder / config],
                env=os.environ | self._preload | {"HUNG_DISK": str(self.disk(process, "hung"))},
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                preexec_fn=_die_with_parent,  # noqa: PLW1509 (the child takes no lock)
            )

    async def run_with_twin(self, process: Process, seconds: float) -> None:
        """Starts a second copy, with an empty disk and ports of its own. Then kills both."""
        shutil.rmtree(self.disk(process, "twin"), ignore_errors=True)
        config = self._variant(process, "twin", listen="127.0.0.1:0")
        copies = self._running.pop(process), self._spawn(process, config)
        try:
            await asyncio.sleep(seconds)
        finally:
            for child in copies:
                child.kill()
                child.wait()

    def exit_code(self, process: Process) -> int | None:
        """Takes an exit that was expected, if it has come."""
        if (code := self._running[process].poll()) is not None:
            del self._running[process]
        return code

    def send(self, process: Process, number: signal.Signals) -> None:
        self._running[process].send_signal(number)

    async def stop(self, process: Process, number: signal.Signals = signal.SIGKILL) -> None:
        child = self._running.pop(process)
        if child.poll() is not None:
            self._note_exit(process, child.returncode)
        child.send_signal(number)
        while child.poll() is None:
            await asyncio.sleep(0.01)

    def kill_all(self) -> None:
        for child in self._running.values():
            child.kill()
            child.wait()

    async def watch(self) -> None:
        """Records each exit that nobody asked for, and restarts as a service manager would."""
        while True:
            await asyncio.sleep(WATCH_S)
            for process, child in list(self._running.items()):
                if child.poll() is not None:
                    self._note_exit(process, child.returncode)
                    self.start(process)

    def _note_exit(self, process: Process, code: int) -> None:
        self._record.add("exit", process=process.name, code=code, log=self.log(process)[-400:])

    def disk(self, process: Process, name: str = "data") -> Path:
        return self.root / process.name / name

    async def back_up(self, process: Process) -> None:
        """Copies the data folder of a frozen process, as a snapshot of its disk would."""
        backup = self.disk(process, "backup")
        shutil.rmtree(backup, ignore_errors=True)
        backup.mkdir()
        self.send(process, signal.SIGSTOP)
        await asyncio.sleep(0.1)
        if self.disk(process).exists():
            await asyncio.to_thread(shutil.copytree, self.disk(process), backup, dirs_exist_ok=True)
        self.send(process, signal.SIGCONT)

    def put_back(self, process: Process) -> None:
        """Replaces the data folder of a stopped process with its backup."""
        shutil.rmtree(self.disk(process), ignore_errors=True)
        self.disk(process, "backup").rename(self.disk(process))


def _write_private(path: Path, text: str) -> None:
    path.touch(mode=0o600)
    path.write_text(text)
