# Verifying, repairing and scrubbing archives

**Problem.** A refill copied the own archive as it lay. With one bit flipped and each mirror emptied in turn, both mirrors showed
`caught_up` with the damage, and a node that then lost its disk never started. A restore was checked only if the index had to be built again.

| Option | Why not, or why |
|---|---|
| A checksum for each piece, kept by the mirror | A second format beside the seals, and it blesses whatever was sent |
| Check only at a refill | A mirror's own damage stays hidden until it is the last copy |
| Cut a damaged copy off at the damage, and refill it | One bit costs the whole archive, and throws away parts that may be sound nowhere else |
| **Open the seals on every read, and repair in place** | No stored format changes. One reader serves the index, restores, refills and the scrub |

Only the owner has the key, so the owner scrubs. It sends a CRC-32 for each 256 KiB, and a mirror answers only if its own differs. The
scrub's pace, 256 KiB a second and then an hour's rest, is a choice and was not tuned. Its cost at 3,000 nodes was not measured.

A group can be verified only from its start, so pieces now end between groups. A file that was cut short may still end inside one. The
refill then walks the own archive from the beginning, and sends only what is lacking.

On real processes, that sequence now ends with the node ready in 0.1 s.

## A client's bytes as a block

A start looks for a block at every sector, to tell damage from a torn end. Once a block's header was overwritten, its payload was searched
too, and a client could put a sound header there. A keyed checksum would need a secret that survives damage, and would make a wrong key look
like an empty disk. Four zeros at the start of each later sector need no secret, and cost 0.1% of the space and one move of the block in memory.

Files from before cannot be made safe afterwards. They are read as before, and cut off at their next write, so that nothing hidden in them comes to light later.
