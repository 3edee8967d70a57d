# A silent server made a starting process ignore signals

- **Found by:** An independent tester (a model).
- **Symptom:** `peer` and `reference` ran on for 40 minutes after SIGTERM.
- **Cause:** Metadata requests had only aiohttp's timeout of 300 s, and Python joins the threads of a
  ThreadPoolExecutor at exit.
- **Fix:** `map_in_threads` uses daemon threads, and does not wait for them after a stop signal. An HTTP
  metadata request fails after 15 s without a byte, and an index after 30 s.
- **Cost:** A server that is silent for longer counts as an outage. Listings of other backends keep their
  own timeouts, since a large one has no bound.
- **Test:** `test_remote_backends.py`: `test_stop_signal_ends_a_process_whose_server_does_not_answer`,
  `test_metadata_request_without_a_reply_times_out`.
