# A takeover served the TLS certificate that had been replaced

- **Found by:** independent testing of the operator's tools.
- **Showed as:** The certificate's files were replaced and the primary was reloaded. After a takeover the old one was served, and the command line could not connect.
- **Cause:** A takeover reloaded only if the config file itself had changed.
- **Fix:** It looks at the certificate's two files as well.
- **Test:** The script.
- **Cost:** None.
