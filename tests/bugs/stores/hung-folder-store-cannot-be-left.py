"""While a folder store hangs, as a hard NFS mount does, `backup set NEW` and `backup off` never end and change nothing.

Those are the guide's two ways out, so revocations stay unconfirmed. In the control the folder fails at once instead. Needs `cc`.
"""

import subprocess
import time

from frame import run
from operators import Network

# Calls for a path under $HUNG wait for as long as the file $HUNG.hung exists.
SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static void hang(const char *path) {
    char flag[4096], *root = getenv("HUNG");
    if (!path || strncmp(path, root, strlen(root))) return;
    snprintf(flag, sizeof flag, "%s.hung", root);
    while (!access(flag, F_OK)) usleep(50000);
}
void *opendir(const char *path) { hang(path); return ((void *(*)(const char *))dlsym(RTLD_NEXT, "opendir"))(path); }
int open64(const char *path, int flags, int mode) {
    hang(path);
    return ((int (*)(const char *, int, int))dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
}
"""
PATIENCE_S = 60


def case(net: Network, control: bool) -> tuple[bool, str]:
    old, shim = net.folder / "old", net.folder / "hang.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", shim, "-ldl"], input=SHIM, text=True, check=True)
    net.environment |= {"LD_PRELOAD": str(shim), "HUNG": str(old)}
    node = net.node("a", net.hub("york", "USD:2"), "100 USD")
    node.must("token", "add", "carol")
    node.must("backup", "set", old)
    if control:
        old.rename(net.folder / "away")
    else:
        old.with_suffix(".hung").touch()
    if node.run("token", "revoke", "carol").code != 4:
        raise RuntimeError("the store is not down")
    seen = []
    for words in (["set", net.folder / "new"], ["off"]):
        began, command = time.monotonic(), [net.binary, "backup", *words, "--config", node.config]
        try:
            code = subprocess.run(
                command, env=net.environment, capture_output=True, timeout=PATIENCE_S, check=False
            ).returncode
        except subprocess.TimeoutExpired:
            code = None
        seen.append(
            (f"{words[0]}: {'no end' if code is None else f'exit {code}'} in {time.monotonic() - began:.0f} s", code)
        )
    revoked = node.run("token", "revoke", "carol").code
    return all(code == 0 for _, code in seen) and revoked == 0, (
        f"expected each to end with 0; saw {', '.join(line for line, _ in seen)}, and then a revocation's exit {revoked}"
    )


run(case)
