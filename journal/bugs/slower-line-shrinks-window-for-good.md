# A link whose round trip had grown refused modest bursts until it reconnected

- **Found by:** independent testing of the fix to `queued-fulfill-drains-honest-lane`, which made it.
- **Showed as:** After the delay went from 5 to 100 ms each way, most of each burst of 300 packets got T02.
- **Cause:** The window took the quickest round trip ever seen for the distance, so every later Pong looked like a queue.
- **Fix:** Once the window is at its smallest, a Ping with little ahead of it gives the distance anew. That alone took some ten bursts, and the script still failed now and then.
  So two Pings of one burst give it too, from how much longer the second took.
- **Test:** `link::window::a_line_whose_round_trip_has_grown_is_kept_busy_again`, and the script.
- **Cost:** Under a steady load the window still shrinks first, and takes some round trips to grow back. A line under 1 Mbit/s may queue 125 ms more.
