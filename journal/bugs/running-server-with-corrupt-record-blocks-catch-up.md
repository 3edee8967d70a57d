# A running peer's corrupt record blocked every catch-up from it

- **Found by** a tester (a model).
- **Symptom:** the member that the majority needed never got past that step, although its server had the state in memory.
- **Cause:** the server omitted the record. Only the scrub after pruning requested a snapshot, and a stalled mesh never prunes.
- **Fix:** a fetch that meets a corrupt record requests a snapshot too. The server sends the record from its snapshot's
  copy, or from the last 32 that it has committed since its start.
- **Limit:** a member that had to skip a record still votes only once it has it, unless the members have changed since.
- **Cost:** 32 records in memory.
- **Test:** `test_member_catches_up_from_a_running_server_with_a_corrupt_record`.
