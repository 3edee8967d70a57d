# One wrong replay ended a faulty peer with a traceback

- **Found by** an independent tester (a model), as a lead.
- **Cause:** only evaluations counted towards the eight restores. The replay within a restore raised an invariant error.
- **Fix:** a running peer repeats that restore, up to eight times. Every such exit prints one line. A start, which at first did not, repeats its replay as often; that costs only those replays.
- **Tests:** `test_peer_exits_only_after_repeated_wrong_replays`, `test_start_ends_only_after_repeated_wrong_replays`.
