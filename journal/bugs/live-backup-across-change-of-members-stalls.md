# A mesh never recomputed a live backup's logged steps if one changed the members (open for a lab without workers)

- **Found by** an independent tester (a model).
- **Symptom:** every lab restored a backup. One was copied while its peer ran, so its state ended at step 3, its log at step 6, and its `members.toml` had the change of step 4.
  All peers reported that step 4 must be computed again, but none computed it or exited in 120 s.
- **Cause:** a peer that knows of a later change of members answers no recovery request, so nobody recovered, and no leader planned the step.
  Such a peer used its own pool only for a change to or from a lone member.
- **Fix:** `mesh/replication/recomputation.py`. It does so for any step in its log that no reachable member holds. It still does not vote, and commits only a record with the logged hash.
- **Cost:** that peer's pool also starts while the members that hold the step are merely unreachable.
- **Measured:** 61 simulated restores of such a backup, in meshes that began with 2 to 5 members, each with and without the fix:

  | Count | Without | With |
  |---|---|---|
  | 25 | Resumed | Resumed, from 9.1 s earlier to 3.3 s later; the median is 0.1 s earlier |
  | 17 | Stalled | Resumed |
  | 13 | Stalled; 3 were ended at the sweep's time limit | Exited and named `fork`, since their model's results are not repeatable |
  | 2 | Stalled | The checker found a forgotten promise, since every disk had lost a joiner's incarnation. With the gradients in those backups, it finds that without the fix too. Without that check, both resume |
  | 2 | Stalled | Stalled: the lab with the later `members.toml` has no workers |
  | 2 | The sweep's time limit ended them before step 1 | The same |

  The tester's case resumes on real processes.
- **Open:** if no lab with that `members.toml` has workers, the mesh still stalls. Copying the file to a lab with workers resumes it in the simulator.
  A fix needs a plan across labs without a leader, and was not tried.
- **Tests:** `tests/simulator/test_recovery_stalls.py`. `test_mesh_recomputes_a_change_of_members_in_the_live_backup_of_a_lab_without_workers` is expected to fail.
