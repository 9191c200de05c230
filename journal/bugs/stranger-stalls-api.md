# A stranger with eight connections held up every answer of the API for 10 s

- **Found by:** independent testing of bad input, floods and limits.
- **Showed as:** Pipelined requests for `/v1/openapi.json` left room for three payments in 20 s.
- **Cause:** The document was built for each request, in 8 ms, on the thread that serves the API.
- **Fix:** It is built once, and sent in pieces. A connection's buffers are 32 KiB in place of 128 KiB, which bounds what strangers can hold in unfinished requests too.
- **Test:** The script in `tests/bugs`.
- **Cost:** 114 KB in a node that has been asked for it. A request's head is at most 32 KiB.
