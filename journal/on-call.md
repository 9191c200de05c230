# Histograms, and what can be checked without a container engine

**Problem.** None of 47 metrics was a histogram, so nobody on call could see a slow payment, commit or peer. There was no dashboard and no image.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where durations are counted | In the logic, in 136 bytes for each histogram, and read with the other views | The Prometheus library's own histogram takes a lock for each value, and the logic would need that library. The lab's is sparse and exact to 1.6%, which no dashboard needs. Neither was built |
| What a link's time is | A bundle's, from leaving to its answer | A Ping's: a busy link sends almost none, and a peer that stalls only money answers them |
| Whether `busy` is a bad payment | It has its own counter, by message | A node cannot tell a first try from a repeat that will arrive in time |
| The containers' network | The machine's | A bridge needs other addresses than those that `init` wrote, and an API beyond loopback |
| A fenced process must stay down | `tini -e 6` with `restart: on-failure` | `unless-stopped` would survive a reboot, but restarts after any exit |

The test gives the alerts and every query of the dashboard to a real Prometheus. It found at once that no histogram had a `+Inf` bucket: the guess that the encoder writes the largest number as that was wrong, and every quantile was empty.

It also has Compose expand each profile, and runs each service's command under `tini` in its volume. **Not run:** a build of the image, any container, and Grafana itself.
