# A peer's restart counted all earlier CPU time of its pilots' workers again

- **Found by** an independent tester (a model).
- **Symptom.** `report` gave a run 2.9 of 2 cores, and 37% of transfer instead of 2%.
- **Cause.** A worker restarts with `exec`, which keeps its CPU clocks, and the peer subtracts zero from a link's first report.
- **Fix.** A restarted worker reports the time since its restart.
- **Cost.** None. The imports of that restart are not counted.
- **Test.** `test_restarted_worker_reports_no_cpu_time_of_its_previous_session`.
