# Two payments that fail with nothing sent

**Open.** [A patch](crumbs-and-raised-fees.patch) to 9d7cf304 fixes both, with a test for each. It has not had a whole run of CI.

- **An invoice's last billionths fail with R01.** A crumb's wait for a rival maker's price is dropped, and none is planned while other routes are down. The random world found it.
- **An exact payment fails after a relay has raised its fee,** if it has no other route, until the new fee has spread. That takes up to two minutes in a large network.

With that patch and a change to the mirrors' polls, the world's seed 400159 gave "P4: node1 accepted 1 bad snapshots". It was not traced.
