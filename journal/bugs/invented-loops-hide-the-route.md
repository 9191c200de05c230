# Invented walks made a sound route vanish

- **Found by:** Independent testing with a neighbour that lies.
- **Showed as:** F02 at once, with 40 cheap walks that pass a node twice.
- **Cause:** The search gave up after eight rounds, and that was reported as no route.
- **Fix:** A last search follows no walk that returns to a node. A search that still gives up is not final.
- **Test:** `no_number_of_cheap_walks_that_pass_a_node_twice_hides_a_path`.
- **Cost:** None.
