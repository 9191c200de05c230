# A standby kept the operator's `not-restored` for any later takeover

- **Found by:** A lead from review of [that file](not-restored-is-spent-for-nothing.md), repeated on real processes.
- **Showed as:** An instance was started with the file, and stood by. Later the primary rebooted with its mirrors, waited for the hub, and died. The standby served without the hub, on a word that was given before that reboot.
- **Cause:** The word was kept until the node's start, which for a standby is its takeover. A file that was made while it stood by stayed too.
- **Fix:** A standby drops both whenever another instance has the journal.
- **Test:** `journal/standby-keeps-not-restored`. With `--alone`, an instance that is started with the file and finds no primary still serves.
- **Cost:** The file cannot be left at a standby in advance. Create it when that instance asks for it.
