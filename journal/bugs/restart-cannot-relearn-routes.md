# After a neighbour had padded the tables, a restarted node could not pay

- **Found by:** independent testing as a dishonest peer.
- **Showed as:** For over a minute, payments to a node that it had just paid failed with F02.
- **Cause:** Its peer had spent the link's allowance on the padding, and served the table again at 256 KiB a second.
- **Fix:** A connection's first request for the whole table refills that allowance, once a minute and four times at once.
- **Test:** `a_peer_that_restarts_is_served_a_padded_table_at_once_though_it_has_just_had_it`, and the script.
- **Cost:** A peer that keeps reconnecting can draw 40 MiB more a minute. A node that restarts more often than that, under padding, still learns slowly.
