# An excluded host with BURSTMESH_HOST computed again after a restart

- **Found by** an independent tester (a model). It came from [the rule for machines with both kinds of pilot](named-and-unnamed-pilot-count-as-two-hosts.md).
- **Symptom.** A machine had run a pilot without the variable, and its named pilot was excluded. After the peer's restart it was only a suspect, and its intermittent fault committed wrong steps. An unnamed pilot also hid an earlier exclusion of the given name.
- **Cause.** `KernelLog` rewrote the registration, so the keys of an exclusion depended on state that a restart loses.
- **Fix.** The registration stays unchanged, and only `Worker.host` is converted. Exclusions are stored and looked up by the registration, so a conversion cannot exclude a connected worker either. A named host's keys include its name and boot id.
- **Cost.** None.
- **Test.** `test_a_named_host_that_had_an_unnamed_pilot_stays_excluded_after_a_restart`, and the two tests after it.
