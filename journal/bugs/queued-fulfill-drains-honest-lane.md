# Free packets queued ahead of a Fulfill made it late

- **Found by:** independent testing as a dishonest peer.
- **Showed as:** A neighbour of two nodes paid itself through both, and filled their 8 Mbit/s line just before it fulfilled. The Fulfill missed its margin, and it paid nothing.
- **Cause:** A link took bundles until 512 KiB waited beyond the socket's buffer, however slow its line.
- **Fix:** Each connection has a window of bytes on their way, which Pings measure from end to end and which holds the queue to 125 ms. While it is full the link takes no bundles and no bulky answers, and Rejects and probes' Fulfills wait. Other Fulfills go at once.
- **Test:** `link::window`'s unit test, and the script.
- **Cost:** T02 comes sooner on a slow line, and in a burst of over 256 KiB on a new connection. A busy link has four more Pings for each window. A new connection slower than 4 Mbit/s can be flooded until its first late Pongs, and thousands of tiny Fulfills that come at once still queue.
