# One client hung a shared mirror with empty batches

- **Found by:** independent stress testing.
- **Showed as:** another client's node could not commit, after 8 MB of batches and 50 KB of requests.
- **Cause:** an empty batch counted as no memory, and each request to drop one batch went through all the others twice.
- **Fix:** a batch counts as at least the 49 bytes of an empty seal. Dropping batches and finding a group no longer cost more for a longer log.
  Two more ways to the same end are closed: a message of millions of empty batches, which took 32 times its size to read, and two claims within one sync, which had the whole log written again.
- **Test:** the script of this name, and two tests in `crates/journal/src/mirror/tests.rs`.
- **Cost:** 16 bytes of memory for each batch that has history.
