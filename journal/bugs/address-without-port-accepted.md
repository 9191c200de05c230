# The config took an address that could never be dialled

- **Found by:** independent testing of backup, restore, upgrade and the config.
- **Showed as:** A reload said "in force" of a hub with no port, which was never reached after the next restart.
- **Cause:** An address was any text.
- **Fix:** Addresses of hubs, peers, mirrors and the process itself must have a port. A webhook's secret is checked with the config too.
- **Test:** `a_new_address_with_no_port_is_refused_by_a_reload_and_by_a_start` in the engine's tests, and `what_could_never_be_dialled_or_sign_is_a_fault_of_its_line` in the server's.
- **Cost:** At first it [stopped an upgrade](portless-address-stops-upgrade.md).
