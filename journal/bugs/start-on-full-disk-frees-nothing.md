# A full disk was escaped only by a healthy, running peer

- **Found by** independent testers (models).
- **Symptom:** a start on a full XFS ended with a traceback, and on btrfs waited forever. A peer with corrupt snapshots
  kept them and their gradients, and never caught up. A leftover partial snapshot stayed while a checkpoint was removed.
- **Cause:** only the running node freed space, and only behind a verified snapshot. The status socket was created
  before it ran.
- **Fix:** `storage/space.py` has one order of removal for a start and for a running peer. The socket is created once
  there is space.
- **First attempt:** it still removed a checkpoint while a snapshot was being written that would have let it prune. It now
  waits for that snapshot (`test_full_disk_costs_no_checkpoint_while_a_snapshot_is_about_to_allow_pruning`).
- **Cost:** none.
- **Test:** `test_start_on_a_disk_that_refuses_every_write_frees_space`,
  `test_full_disk_costs_a_leftover_partial_before_any_checkpoint`, `test_damaged_peer_on_a_full_disk_catches_up`,
  `test_status_is_served_once_the_disk_has_space`.
