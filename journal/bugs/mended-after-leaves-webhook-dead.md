# A webhook stayed dead after its `after` was mended

- **Found by:** Independent testing of clients and connectors.
- **Showed as:** A mistyped cursor was taken out of the settings, and nothing was delivered until a restart.
- **Cause:** A webhook that stayed in the settings was given only its new URL and secret.
- **Fix:** One whose `after` changes is started again. It records where it began, so that it takes the new `after` if it has not moved from there, even where the wrong one was a valid cursor.
- **Test:** `tests/bugs/clients/mended-after-leaves-webhook-dead.py`.
- **Cost:** One more bookmark for each webhook.
