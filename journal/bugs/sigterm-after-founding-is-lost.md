# A founder ignores SIGTERM while it opens its run (open)

- **Found by** a developer (a model), on real processes.
- **Symptom.** In a run created with `init --invite`, the inviter got SIGTERM after "All invited founders have joined" and before "starts after step 0". It kept running. A second SIGTERM stopped it.
- **Cause.** The founding's `run_process` leaves its handler for late signals installed, and nothing reads that list afterwards.
- **Not fixed,** for lack of time. `run_peer` could restore the previous handlers after the founding.
- **Test.** `test_sigterm_after_founding_stops_the_peer`, expected to fail.
