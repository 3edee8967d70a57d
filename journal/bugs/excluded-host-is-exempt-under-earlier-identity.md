# An excluded host confirmed itself under the identity that it had before a restart

- **Found by** an independent tester (a model), as a lead.
- **Symptom.** A machine gained or lost `BURSTMESH_HOST` at a peer's restart, and was excluded. Under its earlier identity it then delivered wrong sums alone.
- **Cause.** The saved failure domains counted as other hosts at the verdict, and those need no other host's confirmation.
- **Fix.** A worker on the excluded host's kernel is exempt only if that host's own domain is. An absent domain that equals its name or boot id is not exempt.
- **Cost.** None.
- **Test.** `test_an_excluded_host_does_not_confirm_itself_under_its_identity_before_a_restart`.
