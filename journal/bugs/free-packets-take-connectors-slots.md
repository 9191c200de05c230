# A neighbour with no money took all of a connector's places for packets

- **Found by:** Independent testing as a dishonest peer.
- **Showed as:** It kept 512 packets of nothing with an HTTP connector. 464 of 492 packets from another lane and from the node's own customer got T02.
- **Cause:** A client's places went to whoever asked first. Only lanes were shared out.
- **Fix:** A lane or account may take seven eighths of the places that the others leave, as on a lane.
- **Test:** The script.
- **Cost:** One sender alone has 448 of a URL's 512 places, or seven eighths of `count`. An account with a URL is held to that over BTP too, since the switch does not know which way a packet will go.
- **Not covered:** Senders behind one lane share its part, and a client's `ceiling` is not shared out.
