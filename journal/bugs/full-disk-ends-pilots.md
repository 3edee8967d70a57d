# A spilling peer's full disk ended its pilots

- **Found by** an independent tester (a model), in [the pause for a refused spill file](refused-spill-file-exceeds-budget.md).
- **Symptom:** with the peer's disk full for longer than a pilot's failure timeout, the pilot exited with status 70.
- **Cause:** the peer read no worker's link, so it dismissed its workers, and their successors could not register. The pilot's own link stayed open,
  so the pilot took that for a failure of its host.
- **Fix:** a paused peer tells its pilots so once a second, which restarts their failure timeout.
- **Failed attempt:** a pause that does not count as a link's silence. The pool still dismissed the workers, whose reports it could not read.
- **Open:** the workers and the members' links are still replaced during the pause, and the peer reports that it lacks workers. Without the pause of the workers' links they
  stayed idle, but their sums then exceed the budget. `test_paused_peer_still_receives_a_workers_reports` is expected to fail.
- **Cost:** a message of the pilot's link. Speed is not measured.
- **Tests:** `test_failure_timeout_begins_when_the_peer_receives_again`, `test_peer_tells_its_pilots_only_of_a_pause`.
