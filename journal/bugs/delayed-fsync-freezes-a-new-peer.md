# A delay of every fsync froze a peer in its first second

- **Found by** one failure of `test_leader_with_a_hung_disk_is_replaced_and_fails_its_health_check` in CI.
- **Symptom:** the test delayed the leader's fsyncs 0.8 s after its start, and that peer then answered no `status`.
- **Cause:** a peer marks its copy of the revocations as merged at its first poll after the recovery, on the event thread, and did so with an fsync. That file is in `/dev/shm`,
  which a real disk does not delay, but the injected fault covers every fsync.
- **Fix:** those two files are replaced without an fsync. The test is unchanged. On a quiet machine it failed 6 of 6 runs before, and none of 6 after.
- **Cost:** none.
- **Test:** `test_local_copy_needs_no_fsync_on_the_event_thread`.
