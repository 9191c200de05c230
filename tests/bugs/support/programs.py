"""The program of each release. `.ci/run` builds them, each under its commit's name, in the folder TALLOW_RELEASES."""

import os
from pathlib import Path

_CACHE = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache")
_FOLDER = Path(os.environ.get("TALLOW_RELEASES") or _CACHE / "tallow-releases").resolve()

FIRST_RELEASE = _FOLDER / "6e2f396"
SECOND_RELEASE = _FOLDER / "4724764"
THIRD_RELEASE = _FOLDER / "0873548"
FOURTH_RELEASE = _FOLDER / "7ee4699c"
FIFTH_RELEASE = _FOLDER / "40d0345f"

# A release talks only to the one before it.
PREVIOUS_RELEASE = FIFTH_RELEASE
TOO_OLD_TO_TALK_TO = {FIRST_RELEASE, SECOND_RELEASE, THIRD_RELEASE, FOURTH_RELEASE}
