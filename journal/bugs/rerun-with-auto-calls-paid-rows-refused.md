# A rerun with `--auto` called paid remittances refused

- **Found by:** Independent testing of clients and connectors.
- **Showed as:** A file with 2 paid rows exited with 3, "0 of 3 payments are complete", when it was run with the mode that its failed row advised.
- **Cause:** The engine checked an order before it looked up its key, and the advice named a mode that a remittance may not use.
- **Fix:** Only an order under a free key is checked, so any other order under a used key gets `key_reused`, and the command then reports what that key has paid. That holds for URLs too. A file whose rows cannot go in its mode is refused whole, in a dry run too, and the advice names `atomic`.
- **Test:** `tests/bugs/clients/rerun-with-auto-calls-paid-rows-refused.py`, and `a_used_key_answers_before_its_order_is_checked`.
- **Cost:** With `--auto`, a file that mixes remittances and other rows no longer pays the others.
