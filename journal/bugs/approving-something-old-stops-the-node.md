# An approval stopped the node while its store was down

- **Found by:** Reading the code of [retention](../retention.md), before any release had it.
- **Cause:** A request sends for its rows before it is served, but an approval named none. It then read those of the request that it let through, and a failed read stops the process.
- **Fix:** An approval needs the rows of its request, and gets 503 without them. The rows of an approved file wait.
- **Test:** `journal/approving-something-old-stops-the-node`.
