# A repeat at a node that was still down said that nothing was sent

- **Found by:** Independent testing of clients and connectors.
- **Showed as:** `tallow pay --key` exited with 4 when its node died. Run again as advised, it exited with 1, though 1,982 of 3,000 USD had arrived and the rest followed.
- **Cause:** Failing to connect was a plain error for every command. That is true only of a first run, and a command cannot tell which run it is.
- **Fix:** A node that is down counts as one that has not looked at the key, as one that refuses the token already did. Every command for a node connects in one place, so all that name their money exit with 4. `approve` and `reject` now count among those, and a hub's refusal of a token is treated as a node's.
- **Test:** `tests/bugs/clients/repeat-at-down-node-says-nothing-sent.py`, and `only_a_command_that_names_its_money_may_be_a_repeat`.
- **Cost:** A first run with `--key` at a node that is down also exits with 4, where it exited with 1.
