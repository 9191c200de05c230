# Flights over a cap

- **Found by:** One of two drills of `scenarios/hostile-peers.toml`, shortly before cce74a1d: "P5: the payer took 3 bundles over this lane's caps". There was no drift, and the worst loss was 0.995 of its bound.
- **Cause:** Not traced, so the node or the witness may be wrong. The run's files were not kept. Suspects are flights that are revived after a kill which loses unsynced writes, and bundles that leave ahead of their records.
- **Left:** Run the drill with `--dir`, and look for the witness's debug line "a flight left without room".
