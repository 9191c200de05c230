# A certificate that would stop the next start was no problem in status

- **Found by:** Independent testing of the guides.
- **Showed as:** `reload` exited with 3, `status` showed nothing, and the next start failed.
- **Cause:** The config's problems came from the config file alone.
- **Fix:** A node's status also loads the certificate and the key file, as a start does.
- **Test:** `operations/refused-certificate-is-no-problem`.
- **Cost:** Each `status` and scrape reads those files.
