"""A start from the backed-up config brings back an account that the operator had removed, with its token.

The account was in the config at the backup, and was later deleted from it before any money had moved. After a lost
machine the revoked token works again, and has the account's overdraft. With --control the backup is taken after the
removal.
"""

import shutil

from operators import network
from pairs import call, run, token_hash, without_table

TOKEN = "the-revoked-token-0123456789"


def main(control):
    with network() as net:
        a = net.node("a", net.hub("york", "USD:2"), "10000 USD")
        without = a.config.read_text()
        a.add_settings(
            f'[node.accounts.connector]\nmethod = "USD@york"\noverdraft = "5000"\ntoken_sha256 = "{token_hash(TOKEN)}"'
        )
        a.keep_settings_in_config()
        a.restart()
        backup = without if control else a.config.read_text()
        a.config.write_text(without)
        a.edit_settings(without_table("node.accounts.connector"))

        def look():
            overdraft = a.get("/v1/settings")["accounts"].get("connector", {}).get("overdraft")
            return call(a.config, "GET", "/v1/accounts/connector", TOKEN)[0], overdraft

        before = look()
        a.stop()
        shutil.rmtree(a.folder / "data")
        a.config.write_text(backup)
        a.start()
        print(f"expected (revoked token's status, overdraft) to stay {before} after the restore; saw {look()}")
        return look() != before


run(main)
