# An ILP client kept a packet that expired in a pause's last half second

- **Found by:** Review of the fix of [client-keeps-what-a-long-pause-lost](client-keeps-what-a-long-pause-lost.md).
- **Showed as:** In the engine's rig, a pause of 15 s gave the client R00 for a packet that had been fulfilled at once.
- **Cause:** The node knew of a pause only if it found the packet over half a second overdue.
- **Fix:** While clients have packets out, it also wakes half a second before one is due. If it had no round from then to the deadline, it stood still.
- **Test:** `asking::a_client_is_charged_at_whatever_moment_a_pause_ends`.
- **Cost:** One more round before a packet expires. What is left is [like a cut](client-keeps-what-a-cut-lost.md).
