# A gradient that its only holder could not open stalled a catch-up

- **Found by** an independent tester (a model).
- **Symptom:** a connected majority committed nothing, although another member offered a snapshot. No peer logged the cause.
- **Cause:** after an error that is no damage, such as EACCES, a server answered "not found" but kept announcing the file.
  Snapshots had the same mistake.
- **Fix:** the server logs the error, stops announcing the file for 10 s, and writes a snapshot if it has no later one.
- **Rejected:** treating the file as corrupt, since a passing EMFILE would then hide it until the next start.
- **Cost:** one snapshot.
- **Test:** `test_lagging_peer_catches_up_although_a_server_cannot_open_its_files`.
