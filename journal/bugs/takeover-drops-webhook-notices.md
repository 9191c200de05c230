# A takeover left `peer_up` as the last word on a peer that was down

- **Found by:** Independent testing of the guides.
- **Showed as:** A `peer_down` that a busy webhook had yet to take was never delivered.
- **Cause:** Notices are not in the journal. A new run raised again each condition that it found, but reported a connection only when it changed.
- **Fix:** Five seconds after its start, a run gives `peer_down` or `hub_down` for each that it has given no notice of.
- **Not built:** Notices in the journal. A peer can cause them at will, and they are wanted most while nothing commits.
- **Test:** `operations/takeover-drops-webhook-notices`.
- **Cost:** A restart repeats the notice for whoever is still down. A notice of a condition that has since ended can still be lost.
