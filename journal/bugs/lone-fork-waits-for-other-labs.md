# A fork to one member never committed, if its lab had ever accused a host

- **Found by** an independent tester (a model).
- **Symptom:** after `fork --members` with one member, the pool waited for "the other labs' copy of the evidence against hosts" for good.
- **Cause:** a regression of [the members' copy of that evidence](backup-without-host-evidence-readmits-hosts.md). The fork's ledger
  has the lab's copy, and the pool delivers nothing until it is merged. Only a heartbeat merged it, and a lone member gets none.
- **Fix:** a lone member whose ledger has a copy merges and updates it in each tick. That also repairs existing forks.
- **Cost:** [2 µs](../cost-of-correctness-fixes.md#single-operations) in each tick of such a member, with one exclusion.
- **Test:** `test_lone_member_merges_the_copy_in_its_own_ledger`.
