# A spilling peer's full disk ended its pilots

- **Found by** an independent tester (a model), in [the pause for a refused spill file](refused-spill-file-exceeds-budget.md).
- **Symptom:** with the peer's disk full for longer than a pilot's failure timeout, the pilot exited with status 70.
- **Cause:** the peer read no worker's link, so it dismissed its workers, and their successors could not register. The pilot's own link stayed open,
  so the pilot took that for a failure of its host.
- **Fix:** a paused peer tells its pilots so once a second, which restarts their failure timeout.
- **Workers and members' links** were still replaced again and again, and the peer reported that it lacked workers. Exempting the pause from a link's silence alone had failed, since the pool
  still dismissed the workers. Now the pool's clock also stands still, as for a paused process. `status` names the disk, and `/health` fails. With a full ext4 disk for 7 minutes,
  a lone peer and one of three kept all their worker processes, whose memory did not grow.
- **That caused a regression,** which a tester (a model) found: with its workers kept, a paused first step was reported as `training`. The pause now counts as that step's stall
  (`test_refused_spill_file_stalls_the_first_step_and_is_no_step_time`).
- **Rejected:** reading the workers' links during the pause. Their sums then exceed the budget.
- **Cost:** A message of 22 bytes a second on each pilot's link during the pause. A worker that freezes during the pause is replaced only after it, and no new one can register.
- **Tests:** `test_failure_timeout_begins_when_the_peer_receives_again`, `test_peer_tells_its_pilots_only_of_a_pause`, `test_unread_workers_stay_in_the_pool`,
  `test_pause_of_receiving_does_not_count_as_silence`. The last two replace `test_paused_peer_still_receives_a_workers_reports`, which expected the rejected design.
