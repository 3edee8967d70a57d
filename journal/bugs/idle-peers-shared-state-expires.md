# A starting peer deleted the shared state of an idle peer that had just been killed

- **Found by** an independent tester (a model).
- **Symptom:** the second of two killed peers replayed its steps, if neither had committed for five minutes.
- **Cause:** the expiry counted from the last commit.
- **Fix:** the peer renews it every second. The tests' fixture also no longer depends on the free share of its disk.
- **Cost:** one system call a second.
- **Test:** `test_an_idle_peer_keeps_its_files_from_expiring`.
