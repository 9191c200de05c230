# A slight overload grows by itself

**Open.** [Five other windows](nearly-full-machine-refuses-payments.md#five-other-windows-on-a-quiet-host) were tried on a quiet host, where none decayed in 32 s, nor did the present one.

- **Found by:** The control of [the rolling restart](rolling-restart-collapses-a-busy-mesh.md), on a crowded machine.
- **Shows as:** 60 nodes on one core delivered 92% at first, and 69% after 47 s, with no fault and no loss. Other runs gave 96 and 94%, and 55 and 20%. A core with room for the load does not show it.
- **Cause:** Not traced. The machine may also have slowed during the run.
- **Test:** `load/rolling-restart-collapses-a-busy-mesh --decay`.
