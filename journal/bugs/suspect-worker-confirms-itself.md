# A host confirmed its own result

- **Found by** an independent tester (a model).
- **Symptom.** While the other host's worker restarted, a faulty host audited itself and committed, even at `audit_fraction = 1`. The same fallback ended a run as diverged on one worker's NaN. The pool also caused that absence itself, by ending its only, slow auditor.
- **Cause.** Independence was judged among the workers that were connected at that moment.
- **Fix.** `HostPresence` remembers the hosts that have responded recently, also across a restart. A host that another has contradicted needs another host for as long as it is suspect. Results carry their lineage, so a host cannot confirm what a retry has inherited from it.
- **Cost.** After the last other host has left, a required check waits about 2 minutes once. A contradicted host alone delivers nothing until another joins or an operator readmits it; `status` says so. Two hosts that always differ still deliver nothing, since no evidence tells them apart.
- **Test.** `test_a_suspect_host_never_confirms_itself`, `test_complete_audits_wait_for_a_restarting_host_but_not_for_one_that_has_left`, `test_one_host_does_not_confirm_its_range_error_while_the_other_restarts`, `test_a_host_does_not_confirm_the_error_that_a_retry_has_inherited_from_it`.

## The first fix failed across a reboot

- **Found by** an independent tester (a model), in that fix.
- **Symptom.** Without `BURSTMESH_HOST`, a faulty host rebooted, confirmed its own earlier result, and got the healthy host excluded. An excluded host that rebooted while the others were away confirmed itself. Both committed wrong steps.
- **Cause.** The failure domain is the boot id, so two boots counted as two hosts. Only suspicions required another host, and an exclusion removes its host's suspicions.
- **Fix.** `BootLog` treats two boot ids with one host name as one machine unless their reports have interleaved. The earlier one's result or range error then has no vote beside the later one's. A machine that shares an excluded host's name or boot id needs another host, unless the verdict recorded its failure domain as exempt. Likewise, a new CPU set with the name and boot id of an excluded clone needs another machine.
- **Rejected.** One failure domain for each host name: machines that are all named `localhost` could never confirm each other.
- **Cost.** An assignment is computed again if a machine of the same name joins after the last report of the one that it audits. A repaired host that is still excluded cannot train alone until it is readmitted. A machine that changes both its name and its boot id is still taken for another host. Where the pool had only one failure domain, a renamed container there can still confirm itself.
- **Test.** `tests/pool/test_reboots.py`.
- **Still open.** An audit of each machine's first task would find a lasting fault under a new name and boot id; it was not tried.
  `test_excluded_host_with_a_new_name_and_boot_id_delivers_no_wrong_sum` is expected to fail.
