# A large reload that met a conflicting command stopped half-way

- **Found by:** independent testing of suspected faults.
- **Showed as:** "The first 59904 edits are in force, and no more", and the next start was refused.
- **Cause:** Commands changed the settings between the trial and the later parts.
- **Fix:** Commands that change settings wait until the reload has ended.
- **Test:** `a_command_that_comes_between_waits_and_cannot_stop_it_half_way` in the engine's tests.
- **Cost:** Such a command waits for as long as a large reload takes.
