# A mesh never recomputes a live backup's logged steps if one changed the members

- **Found by** an independent tester (a model).
- **Symptom:** every lab restored a backup. One was copied while its peer ran, so its state ended at step 3, its log at step 6, and its `members.toml` had the change of step 4.
  All peers reported that step 4 must be computed again, but none computed it or exited in 120 s.
- **Cause:** a peer that knows of a later change of members answers no recovery request, so nobody recovered, and no leader planned the step.
  Such a peer uses its own pool only for a change to or from a lone member.
- **Failed attempt,** commit de700d19: it did so for any step in its log that no reachable member held. It still did not vote, and committed only a record with the logged hash.
- **Measured:** 61 simulated restores of such a backup, in meshes that began with 2 to 5 members, each with and without the fix:

  | Count | Without | With |
  |---|---|---|
  | 25 | Resumed | Resumed, from 9.1 s earlier to 3.3 s later; the median is 0.1 s earlier |
  | 17 | Stalled | Resumed |
  | 13 | Stalled; 3 were ended at the sweep's time limit | Exited and named `fork`, since their model's results are not repeatable |
  | 2 | Stalled | The checker found a forgotten promise, since every disk had lost a joiner's incarnation. With the gradients in those backups, it finds that without the fix too. Without that check, both resume |
  | 2 | Stalled | Stalled: the lab with the later `members.toml` has no workers |
  | 2 | The sweep's time limit ended them before step 1 | The same |

  The tester's case resumed on real processes.
- **Why it was undone.** A snapshot's download logs the earlier records first, so every wiped or new peer of a mesh that had ever changed its members met the condition. An independent tester (a model) showed on real processes:
  - If its servers stopped, such a peer trained alone from step 1, and its next snapshot deleted the partial download.
  - It read its tokens before any link was up, and exited at every start if a dropped source's file had been rewritten.
  - The stall remained for a lab without workers, and for one with pilots, which a restored peer admits only once a majority has recovered.
- **Not tried:** excluding records that come from a download, and a plan across labs without a leader.
- **Fix:** the steps are still not computed. Once all members have waited for 60 s without a leader, they exit and name the `fork` command that continues.
- **Test:** `test_mesh_names_a_fork_if_a_live_backup_has_logged_a_change_of_members`.
