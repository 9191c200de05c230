# A doubt on a lane at a retired hub was never judged

- **Found by:** independent testing of the fix to `crashes-add-up-past-the-bound`, which made it.
- **Showed as:** The charge stayed on the previous hop's lane for good, and could not be written off.
- **Cause:** Judging waited to hear the next lane's hub.
- **Fix:** A closed lane is judged on what is known.
- **Test:** The script.
- **Cost:** What its peer captures afterwards is not blamed.
