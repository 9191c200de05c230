# Invented methods took over 1 GiB of a distant node's memory

- **Found by:** independent testing as a dishonest peer.
- **Showed as:** 24 MiB of announcements with 128 methods each made a node two hops away grow by 1 GiB and stall.
- **Cause:** The table was limited in announced bytes. A method takes 7 of those, and hundreds in a graph.
- **Fix:** Each method of a node beyond its fourth counts as 128 bytes of the table. Such a table is pruned more often, so pruning now walks a graph without methods.
- **Test:** `invented_methods_count_for_what_they_take_in_a_graph`, and the script, in which the node now grows by 80 MiB and waits 0.11 s at most.
- **Cost:** A full table holds fewer nodes that have many methods.
