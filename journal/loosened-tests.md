# Tests that had been loosened after a failure

A review of the history, by a model, listed tests whose bounds were widened after they failed. Each ran again in its strict form.

| Test | Finding | Now |
|---|---|---|
| The attention gradient, at twice the tolerance | No fault of the kernel. 3 of 3,360 short bf16 shapes exceed the first bound, by up to 7%, and PyTorch's bf16 kernel has the same error in them. It comes from the rounded output, which is an input of the backward pass | The float64 reference takes that output too, and the tolerance is half of the first. The largest error in 11,392 draws was 37% of it |
| `test_cores.py`, without a bound on attempts | A last shard without a worker joins another task, by design | The exact number of attempts is asserted |
| A host that is killed whole, with moved attempts that resume | No attempt moves any more, in ten seeds | The first assertion |
| A replaced aggregator, at 1.5 steps | A later commit had already tightened it to 1.35 | Unchanged |
| The planted bugs `ignore_accepted_records` and `prune_before_snapshot_is_durable` | Random faults needed 60 or more seeds, and up to 570 s | A directed fault shows each, and passes without the bug: 60 of 60 seeds, in about a second each |
| Real workers whose aggregator or root relays fail, replaced in any later step | Right for a paused process: the step can end before its timeout | A killed one must lose its roles in the same step. In simulated time, so must a paused one |
| Shared weights, with three methods of `Estimator` replaced | On two cores, no aggregator was replaced in 20 runs, 8 of them beside four busy loops. With pauses, those that were replaced had under a third of the typical CPU share. But [their copies stayed](bugs/former-aggregator-keeps-its-weights.md) | No patch. Real hosts must return to one copy, also after a replacement. In simulated time a healthy host keeps its aggregator, and the peer sends exactly one copy. So it must to real workers, while the pool's clock stands still |
| Threads under a cap, with any number of workers | Replacing a paused worker is right, but the test could hide a hang | Its peer replaces no slow worker, and exactly one launch is asserted |
| Approvals, with only the approvers running | No fault | A further test has a running non-approver and a late approver, for amendments and members |
| The rlimits' measurement, awaited without a time limit | No fault | The process must end within one sleep of the measuring thread, and none may exceed 0.1 s |
| The independent check's `long` workload missed resumed attempts | Under load no worker used 60% of a core, which was the driver's test for computing, and the planner preferred other pools | A runnable thread counts as computing, and the other pools' workers are paused while that pool has no shard |
| Its `threads` workload saw no worker above 1.15 cores | That depended on idle cores | The helper threads' own CPU time counts, in `faulty` too |
| Its `faulty` and `threads` workloads had fallen behind the product | Two hooks no longer fitted the checkpoint store, and both expected a restart to end an exclusion. A flip could also wait for a pool without shards | They use `readmit`, and `threads` checks that an exclusion outlasts a restart. In `flip_bits` only the pool of the flip has workers |

## Simulated pools with threads

Most simulated pool tests allow one thread, so that a shard has a known duration. With eight threads, 420 of 424 pass.
None of the other four shows a fault of the pool:

- Two rely on that duration, to find a running attempt or to count kills.
- A paused aggregator costs 2.5 s, within the 2.8 s that the test allows at one thread. But a step is shorter, and the timeout is at its minimum.
- A distant host returns after 14 steps instead of 2. The simulator fixes a payload's arrival when it is sent,
  so 160 s of payloads still arrived at the slow rate after the link had recovered.

## Left as it is

If four of ten workers are paused at the start of a step, parts of their moved tasks return to them until their timeout has expired.
That step takes 12.5 to 13.4 s instead of 8, in simulated time.

## Tests that the simpler designs replaced

Removing audits between hosts, `--trust-disk`, growth from one member and replicated upgrades deleted or changed about 140 test files
after commit 123f9b9. A model that had written none of those changes compared each old test with its replacement. Most pairs are
equally strict, or stricter: a test that accepted a stall now requires right sums. These were looser.

### Restored

| Loosening | Test now | Result when restored |
|---|---|---|
| A simulated retraction emptied `sums`, even after the step was complete. So `assert not sums` could pass after a wrong step | `PilotPool` commits a step as soon as a leader could propose it | Passes. One canary test had relied on such a late retraction. Its tasks now have one shard, so its canary runs within the step |
| The function sample was compared between commands, workers and members only for numerics 4 | test_factory_function.py, for both versions | Passes |
| Changed weights and range errors in a background audit, an outlier behind one, and a fault that spares earlier samples | test_samples.py | Passes |
| Hosts whose replaced workers keep failing, starting hosts, and stages longer than a timeout | test_failing_hosts.py | Passes |
| Gradients 20 times too small: the sums were no longer checked | test_doubt.py | Passes |
| Changed published weights: the streamed sums were not checked | test_weights.py | Passes |
| A running peer's withdrawal of an applied upgrade: the test set the attribute itself | peer/test_upgrades.py | Passes |
| `prepare.json` of a version 1 corpus was no longer compared | test_prepare_again.py | Passes |
| Samples had to find any faulty host, and no new test made the peer's machine that host | test_samples.py | **Failed:** both healthy hosts were excluded, and the faulty one was not |
| A suspicion outlasts the confirmation of a named clone: the assertion was deleted | test_host_names.py | **Failed** |
| Two adjacent corrupt records before a growth: the xfail passed by leaving the second log intact, which an earlier release's directory lacks | test_disk_repair.py | **Still stalls** |

Three first guesses were wrong. A verifier's transient range error is a fault of the peer, and is not ignored. A worker may take over an
outlier's audit from a slow verifier. And the old limit of 6 shard times a step beside a failing host was for one shard at
`audit_fraction = 0.5`. Three shards on one working worker with complete audits take 6.0 to 9.3, so the limit is now for each shard of a worker.

### Accepted, since the promise changed

- A fault that needs real data has a longer bound, since the verifier computes one sample at a time.
- A restored backup stages a withdrawn upgrade again in its own lab, and a late peer follows only a majority.
- A lone member whose record is lost from every file refuses to start, instead of training that step again.
- A new mount no longer voids the vote digest.
- An edit during a manifest scan, and a parent's new credential in a fork, are tested as refusals instead of xfails.

### Still looser

- Tests with a custom model's workers are skipped where cgroups cannot be created.

## Tests that the new planner, running totals and weight versions changed

A model that had written none of the changes after commit 5c3e61d compared the old tests with their replacements,
and ran eight of the old fault tests on the new code. Three passed, three failed in their set-up, one in its checker, and one showed a regression.

### Restored

| Loosening | Test now | Result when restored |
|---|---|---|
| No step waits for the new pool of a restarted peer. Its two replacements have a lab's first workers, and workers that kept their weights | test_slow_labs.py, as a strict xfail | **Fails:** one step takes 49 s, and the limit is 28 |
| Socket buffers, a faster download and queues that drain: the tests were deleted with the old link estimate | test_speed_meter.py | Passes |
| No owner on unmeasured links moves over three gradients, and a slow link among them owns nothing | test_solver.py | Passes |
| Two outlier tests removed the verifier's launch delay after it had drawn 28 s | test_outlier_references.py has a slow launch too | Passes: a worker confirms the outlier |
| A host that reboots before each audit had about 1 s less to confirm itself | test_reboots.py waits ten more shard times at its end | Passes |

`LabMemory` gives a restarted lab its old throughput even if no worker has kept the weights, as when the peer launches them itself.
A flag in `Capacity`, from `Registration.has_kept_weights`, made the old test and both replacements pass with their limits unchanged.
It is not applied: it changes the plans after every simulated restart, and the simulator's tests have not run with it.

### Still looser

- Two labs that disagree must name the canary in their status at over 90 of 150 instants, instead of at one fixed instant. They do at 108.
- `test_damaged_disks` keeps the peer with corrupt files down for 40 steps, so that it fetches a snapshot.
  It no longer covers an immediate restart, after which corrupt files that the peer never reads stay until pruning.
- A bit flip at `gather` now waits for the previous update to end, since that could round the bit away.
- Pool seed 8238 no longer throttles a worker. That test now also injects the fault directly.
- The rule that only the largest pools compute was deleted with its tests.
- In the test of noise, step 5 of seed 0 may now repeat shards, since one lab is over twice as slow as every other.
  The step takes 37.0 s with the repeat, and 37.6 s without.

## Set-ups that changed around overlapping pools

A model that had written none of them compared the test changes of the 25 commits up to b32b56b, and those listed by later changes, with their predecessors.

| Change | Verdict |
|---|---|
| The peer with corrupt files stays down for 40 steps | Looser. `test_immediate_restart_with_corrupt_files` covers that case again, and requires an intact directory 60 steps later. It passes |
| The test of saturated links lost its bound on the longest step | Looser. Restored with the old links and limits, and it passes |
| Local workers that audit each other went from four to two, since 11 of 60 seeds had needed the verifier | Looser. Four workers now may leave it at most one audit, in five seeds |
| The xfails for a restarted peer's new pool and for a killed streaming peer | The system was fixed, and both pass with their first limits |
| A flip at `gather` waits for the previous update | Still looser. `test_bit_that_flips_between_preview_and_apply` covers an update with a bit that no rounding removes |
| The noise test allows a repeat in step 5 | Accepted: only if a lab takes twice as long as all others, for which another test requires a repeat |
| A threaded worker reports only after it has computed | As strict: both tests require at least one report, with helpers |
| A coded chunk of step 1 is spared; pauses before approvals; the delay from step 3; more steps before a cut link; no random job stalls where ballots must be stable | As strict: each establishes a state that the test had reached by chance, and keeps its assertions |
| A peer with a quarter of the CPU may own 9 of 48 chunks instead of 8, but fewer than every other | Still looser. Six of eight seeds had always given 9 |
| A relaunched aggregator has 65 s instead of 5 to become ready | Restored: the kept chunks are asserted after 5 s, and again once it is ready. The launch delay is random, up to 14.5 s |
| A pool's remaining time is compared with the rest of the same step, instead of 0.3 of the previous one | As strict: the tolerance is the same |

## Planner and memory tests

A model that had written none of these changes ran each lost case again.

| Loosening | Test now | Result when restored |
|---|---|---|
| A link's fall to 0.6 of its rate had to count within 6 s, and then within 180 s | test_degraded_links.py requires a new plan within three steps | **Failed:** seven steps took 35 s instead of 29. At 0.3, four took 61 s instead of 26. Fixed: an earlier rate expires after 15 s of saturation |
| A simulated pool got a throughput, since two cut links took over 200 s without one | test_overlapping_pool.py runs both kinds of pool | Passes, but only because the random draws have shifted |
| The same | test_degraded_links.py cuts payloads before the first step | **Failed:** 96 s with one link and 103 s with two, against 9 and 15 s with a small pool. The timeout kept the prediction for unmeasured cores. Fixed |
| A peer's spill files had to exceed 0.144 GB instead of 0.2, since their sampled peak varied from 0.20 to 0.32 | test_memory_budget.py has a model whose state alone is 0.216 GB | Passes |

| Later change | Verdict |
|---|---|
| Muon's clipped steps may differ from PyTorch's by 20% instead of 6% | Accepted: [the rule changed](clipped-muon-steps.md), and is compared with PyTorch at 3% by itself. Unclipped steps keep 6% |
| A link's fall to a tenth lowers its estimate after 18 s instead of 6 | Accepted: the latest rate still shows it after 6 s, and the tests of plans keep their limits |
| All pools must compute within 1 s; a slower step 2 for 24 labs; a bit flip in every chunk during an evaluation | As strict: each establishes a state that the test had reached by chance |
| A start on a full disk now waits for the last snapshot before the stop | As strict, for the same reason. Without that snapshot, all removable files are smaller than the log's copy |
| The xfail for a killed relay passes, since the simulated links now have a standby and redial at once | Accepted: its limit is the same. It now tests only the plans. test_relay.py tests the real standby links |
| The promise check accepts a `KeyboardInterrupt` traceback as a process's only output, and counts no TensorBoard files | Looser, but accepted: Python prints it for a SIGINT before the program has a handler, and each start writes one such file. Any other traceback fails, and the files' bytes count |
| A bit now flips as the evaluation begins, instead of at the previous commit, where the unhindered check of another pass could find it first | As strict: the assertions are the same, and 12 of 12 seeds reach their state |

## Reproduction scripts and the tests that replace them

A model that had written none of these changes compared the edited set-ups of the reproduction scripts, and twelve obsolete scripts, with their replacements.
No edit changes a verdict or a limit, except that the script for a failed write of `members.toml` now also requires the rewrite.

| Obsolete script's case | Its replacement lacked | Test now; each passes |
|---|---|---|
| An excluded auditor's sums | The default topology | test_doubt.py has both topologies |
| A suspect confirms itself | A restart while the step is open, with complete audits | `test_a_worker_restart_does_not_decide_the_mismatch_of_an_open_step` |
| A restart clears a suspect | A healthy host that keeps running, and the default `audit_fraction` | `test_a_suspect_host_with_a_new_worker_commits_no_wrong_sum_at_the_default_audit_fraction` |
| The old copy of a moved directory votes | The peer's own call of `remove_other_digests`: without it, the 23 nearest tests passed | test_data_id.py, which fails without that call |
| A lone member with a corrupt old record gains members | The corruption, and any new member: it tested only a refusal | test_fork_members.py. The fork trains, and `verify` reports the lost record on every member |

The other seven are as strict, or test a refusal that replaces the old behavior: a restored backup that names a withdrawn upgrade,
a custom model under an rlimit, and an HTTP wildcard.

Two scripts passed without their trigger. With stronger ones they still pass:

- A 4 Mbit/s uplink no longer logs any wait for chunks. At 1 Mbit/s, all 4 messages name the slow lab.
- The faulty host was excluded before its worker's first kill. With a kill every 10 shards, it was excluded at step 53, within the bound of 67.

## Tests that the audits of first steps and overdue hosts changed

A model that had written none of these changes compared the tests with those of commit 4aa466f6, and ran them with planted defects.

| Loosening | Test now | Planted defect that it detects |
|---|---|---|
| In `test_a_sample_outlasts_the_steps_that_do_not_wait_for_it` and `test_a_later_fault_changes_at_most_one_turn_of_a_slow_verifier`, an overdue audit could convict instead of the sample | Both also run without overdue audits, with their first limits | A contradiction of a closed step's sample is ignored: 7 of 7 such cases fail |
| `test_a_hold_that_never_ends_delays_only_one_step` ended with the interrupted stream, before the hold's expiry | It also runs with all sums, and bounds the time | No expiry: 2 of 2 fail |
| No case had an open stream with a complete gradient | `test_a_late_lab_withdraws_its_first_sums_if_others_complete_the_gradient` | No withdrawal at completion: 2 of 2 fail. With the hold's release there too, the follower's case fails, and the leader's passes |

### Still narrower

- The tests with `has_earlier_norms` in test_links.py, test_overlap.py, test_reduction.py and test_scheduling.py keep their limits, but time a first step
  with injected medians, which no real pool has. So does `ProcessPool`. test_first_step.py [now covers real first steps](#tests-that-changed-after-commit-4aa466f6).

`test_promises_hold_with_real_serial_and_overlapping_pools` requires a kill among its random faults. After the fixes of audits, its three seeds drew none with two
versions, although the promises held. It keeps those seeds, and adds further ones until a kill has happened.

## Tests that were still looser at commit 4aa466f6

A model that had written none of these changes ran each test again in its earlier form, from the history. The lists above describe their own time.

| Loosening | Result in the earlier form | Test now |
|---|---|---|
| Two labs that disagree name the canary at over 90 of 150 instants | **Failed:** [the status named an election](bugs/status-hides-disputed-canary.md). Fixed | The fixed instant, and over 140 of 150. The others must name the restore or the missing majority |
| The only fast link has six steps instead of three | **Fails** for the third member: [it needs four](bugs/fast-link-is-found-late.md) | That case is a strict xfail. The first, third and fourth member have three, four and five steps |
| Muon's gradient has the bits of AdamW's, only without clipping | Failed, and the test was wrong: Muon's clipped gradient is 0.91 of AdamW's by design, not 0.97 | Both cases, with the same tolerance |
| A delay of all hosts, with 36 shards and a smaller cap | Failed in its set-up: with an ample cap, four hosts keep totals, not six | The old sizes with four totals, 24 shards with six, and the later case. The assertions are the same |
| An outage at 0.08 s instead of 0.11 s | Failed in its set-up: `advance_time` rounds up to 0.15 s, when no worker computes | Exactly 0.05, 0.10 and 0.11 s. The first two are what 0.02 and 0.08 gave |
| The second step's reference for outliers; the disputed sample without a warm-up step | Pass | Restored in test_first_step.py, beside their successors |
| A lab with a faster CPU among unmeasured links; one warm-up step before a cut link | Pass | Both forms |
| A peer with a quarter of the CPU may own 9 chunks | Passes: it owns 1 | At most 8 again |
| The smallest cap, without two kills of one kind | Passes | Two caches and then two aggregators are killed, at both caps |
| A flip at `gather` waits for the previous update | Passes: no gather of that scenario overlaps an update any more | No wait. A further test slows a follower until they overlap |
| Pool seed 8238 need not throttle a worker | Passes, but only through its draws | Unchanged: the direct injection has the same assertions |
| The promise check accepts any `KeyboardInterrupt` traceback that is a process's only output | | Only if the driver sent SIGINT to that process before it had a socket, and the traceback ends before the call of `main` |
| The soak counts no files in `tensorboard/` and `timeline/` | They grow by design | At most one for each start, and 600 |
| The check's `reference` has 30 minutes instead of 10 | | 10 again, except in the soak |

Not restored:

- Tests with a custom model's workers need cgroups, since the product refuses such workers without one.
- The driver's reset of SIGINT makes the check stricter, and the selection of `make test` changes no test.
- The windows of `benchmarks/firewalled.py` only average step times, and enter no verdict. The published figures come from the shorter ones.

## Tests that changed after commit 4aa466f6

The same model compared these with that commit.

| Change | Verdict |
|---|---|
| test_numerics_versions.py writes a vote digest into its fixture, and expects version 6 | As strict. An earlier release's lone member now needs that digest, and test_earlier_lone_member.py tests the refusal. No checksum changed |
| test_released_meshes.py | Stricter: five more directories, and the same three checksums |
| test_plan.py compares Muon with AdamW at equal resolutions | As strict: the case of 16 is the old one, with its limit |
| `test_a_sample_outlasts_the_steps_that_do_not_wait_for_it` allows 2.3 shard times | Needed: a pool without spares now waits for an overdue audit. Only every third step has that limit, and the cases with a spare or without such audits keep 1.3 |
| The test of freed spill buffers keeps every seventh, not every second | Needed for buffers of 1 MiB, since holes are now aligned blocks of 2 MiB. Restored for buffers of 4 MiB, with the same limit |
| Pool tests inject medians, and so skip a first step's audits | Without them, 50 of the 446 cases in those files fail. Those that were traced require no earlier audit, bound a step that has none, or wait for sums that a first step withholds. They keep the medians. test_first_step.py adds real first steps: behind a firewall, with late workers, at the smallest cap, and with real workers that fail. Its limits allow the two audits |

A simulated first step takes three shard times, even with 20 spare workers, since the verifier repeats two tasks in turn.

## An epoch as the sign of a sent sum

`test_no_sum_leaves_if_a_version_changes_before_the_pool_has_copied_it` failed once the audits' changes had shifted the simulated times. It required that the step still had epoch 0, since a new
epoch clears `has_own_sums`. But a healthy lab began that epoch, when it interrupted its own stream and returned to the older step. The test now requires that the faulty lab sent no sum in any epoch, and retracted nothing of that step.
A model that checked this found a mutant that only the old test caught, so the test also requires the log line of the changed weights.

## Reproductions that reuse a parent's credential

Two of the independent testers' scripts give a fork's pilots the parent's credential, which a fork now refuses, so their set-up fails. They run as adapted copies: that of a fork's workers
with their parent's weights deletes the fork's `revocations.json`, and that of a lagging lab's excluded host issues a new credential. Their verdicts are unchanged.

A model that had written neither fix checked both copies. At commit 4aa466f6 each still shows its bug, and passes with `--control`. At commit 86621c8c each passes in both modes, and the originals fail in their set-up.

## Further tests that changed after commit 4aa466f6

A model that had written none of these changes compared them with that commit, and ran the earlier form of each that could be looser.

| Change | Verdict |
|---|---|
| test_overlapping_pool.py adds seeds until one has had a kill | Looser: those seeds could also supply the amendment and the overlap. The first three must again, and do |
| `test_a_new_leader_knows_the_hold` has all sums instead of ten | Narrower. The case of ten is back, without the wait for a complete gradient, which an open stream no longer gets. It passes |
| test_holds.py no longer lets a late lab's first sums commit | Needed: that was [the bug](bugs/unfinished-stream-commits-unchecked.md). The replacements require their withdrawal, with and without doubt |
| `test_a_verifier_that_two_hosts_contradict_is_a_fault_of_the_peer` injects medians | Needed: otherwise the first step's audit finds the fault a step earlier. test_first_step.py now has that case |
| test_samples.py injects medians | Needed: its set-ups require that the verifier has repeated nothing yet. The limits are the same |
| The former expected failure of the sampling rate also counts audits | Accepted: it now also requires a confirmation of each of the six hosts |
| test_export.py encodes a chat without special tokens, and lists the stale files in the manifest | Needed: an export now keeps the base's special tokens, which a new assertion compares. test_export_files.py tests the refusal without a manifest |
| test_prepare_shares.py and test_stored_corpora.py expect the separators of divided documents | As strict: the numbers are exact, and the first now compares every id |
| test_log.py expects abbreviated records of checkpoints | As strict: the condition is exact, and the checkpoint is still restored |
| `test_a_pilot_yields_its_extra_processes_to_another_pilots_claim` is newer than that commit. It first required that the aggregators return | Accepted: a pilot now only gives up processes. Its added sleep lets a wrong return show |
| test_tokenizer_fidelity.py, test_doctor.py, test_joining.py, test_versions.py, test_weight_segments.py | As strict or stricter. Version 5 keeps its shifts |

## A limit on cost that a fix has raised

`test_tiny_medians_of_another_lab_cost_an_audit_a_step_unless_the_pool_has_most_shards` first allowed one audit in eight steps, and now expects eight. An independent
tester (a model) judged that looser. The rule that saved those audits [let outliers commit](bugs/growing-error-raises-its-own-limit.md), so they are that fix's cost.

## All changed tests, at commit 86621c8c

A model that had written none of these changes read the removed lines of `tests/` since commit 4aa466f6, and those of newer tests since the previous review.
No test file was deleted. It ran 291 cases in their form of 4aa466f6 on the new code: 193 passed, 4 failed as expected, and 94 failed.
None of those failures showed a wrong answer or lost data.

### Restored

| File | Loosening | Test now; each passes |
|---|---|---|
| simulator/test_faulty_peers.py | Wrongly converted weights were tested only without the second digest | With and without it |
| simulator/test_unreproducible_steps.py | The error of a contradicting log no longer had to name the step | It must again |
| training/test_muon.py | Numerics 5, which stored runs keep, lost its comparison with PyTorch, and its early directions without a delay | Both versions, with the earlier limits for version 5 |
| pool/test_streaming.py, pool/test_overlap.py | Injected medians, also in four cases that need none | Those cases run with and without them |
| pool/test_outlier_references.py | Norms that are 5 times too large after a cancelled audit | Restored without other labs' medians. With them it **fails**, and the test is wrong: the limit is 16 times [those medians](bugs/stale-sample-hides-an-outlier.md) |
| test_memory.py | Only a buffer had to stay in memory after a full disk's timeout | A state array too |

### Deliberately changed behavior

| File | Change |
|---|---|
| cli/test_plan.py, training/test_muon.py | Muon is compared with AdamW at equal resolutions. At the defaults, the planned step takes 17.7 s against 9.2, and a clipped stored gradient is 1.7 times AdamW's: [the cost of a fix](bugs/muon-update-is-largely-rounding-noise.md) |
| training/test_muon_clipping.py, training/test_versions.py | Numerics 6 has [the exact clipping factor](bugs/muon-estimates-clipping-factor.md) and [other shifts](bugs/larger-batch-inflates-gradient-norm.md). Version 5 keeps its assertions |
| peer/test_numerics_versions.py, test_stored_format.py, test_stored_format_3.py, model/test_stored_custom_run.py, simulator/test_restored_lone_member.py | An earlier release's lone member [needs its vote digest, or a fork](bugs/unreachable-restored-founder-trains-alone.md). No checksum changed |
| storage/test_store.py, test_foreign_snapshots.py, mesh/test_snapshot_download.py, peer/test_stored_member_histories.py | Format 5 [tags each directory](bugs/log-of-another-fork-counts-as-committed.md), so two reference runs are foreign to each other, and a stored directory rises only to format 4 |
| storage/test_damaged_files.py | The imitated pruning also removes the gradients. The earlier set-up is now [a lost snapshot](bugs/verify-passes-with-missing-snapshots.md), with its own test |
| test_memory.py | A job [waits for a full disk](bugs/refused-spill-file-exceeds-budget.md). The earlier assertions hold for an event loop |
| mesh/test_holds.py | [An open stream does not commit](bugs/unfinished-stream-commits-unchecked.md) |
| peer/test_fork_credentials.py, net/test_fork_revocation.py | [A fork refuses its parent's credentials](bugs/fork-admits-parents-credential.md) |
| data/test_prepare_output.py, test_chats.py | [An omitted directory](bugs/quoted-pattern-omits-directories.md) and [a changed mask](bugs/unwritten-chat-mask-is-accepted.md) are refused |
| data/test_prepare_output.py, test_prepare_again.py, test_prepare_shares.py, test_stored_corpora.py, model/test_export.py | [A divided document](bugs/held-out-split-joins-documents.md) has a separator in each split, and an export keeps the base's special tokens, as above |
| net/test_transport.py | [Newer OpenSSL names another error](bugs/tls-test-expects-old-error-name.md). With 3.0 the assertion is the same. The xfail of a paused peer [expected a rejected design](bugs/full-disk-ends-pilots.md) |
| worker/test_term_norms.py | A healthy long answer may now [be an outlier](bugs/long-answers-raise-the-outlier-limit.md). pool/test_open_bugs.py has the xfail for its audits |
| pool/test_audits.py, test_canary.py, test_evidence.py, test_faulty_peer_machine.py, test_late_accusations.py, test_links.py, test_lone_workers.py, test_outlier_references.py, test_reduction.py, test_samples.py, test_scheduling.py, test_tasks_without_targets.py, test_verifier.py | They inject medians, since a first step now has audits. Without them they count those audits, wait for them, or have the faulty host excluded by one |

Without medians, the local pool of test_overlap.py retries two tasks with one of four seeds, and takes 64 s instead of 60. That is within its limit, and was not traced.

### As strict or stricter

- audit/mesh.py, checker.py and soak.py, mesh/test_cross_check.py, test_wan_plans.py, test_solver.py and test_transfer_wait.py, peer/test_released_meshes.py and test_joining.py,
  and pool/test_running_totals.py, test_silent_hosts.py and test_worker_processes.py have lower limits, or further cases or assertions.
- monitoring/test_monitoring.py counts a seventh metric, and peer/test_doctor.py expects an error instead of a warning.
- simulator/test_open_steps.py: its earlier form passes again, but only through its timing, since a healthy lab may begin an epoch. It is not restored.
- simulator/test_overlapping_pool.py, storage/test_log.py and the spill buffers of test_memory.py have the verdicts above.
- data/test_tokenizer_fidelity.py and test_dropped_splits.py, mesh/test_message_sizes.py, peer/test_file_errors.py and test_state_cache.py, simulator/test_retraction.py,
  transfer/test_weight_segments.py and audit/faults.py changed only their set-up.
- The other tests that left test_growth.py, test_undetected_faults.py and the `test_open_bugs.py` files have successors without an xfail.

## Tests that assumed generation 0

A [new mesh now draws a generation](bugs/new-mesh-admits-revoked-credential.md) for its credentials. A model that had not written the changes found each as strict as before.

| Test | Change |
|---|---|
| `test_repeated_request_does_not_supersede_a_later_decision` | It compares the ledger without the peer's copy of its revocations |
| `test_running_peer_refuses_another_user` | It requires unchanged revocations, instead of generation 0 |
| `test_original_of_a_moved_peer_admits_workers_only_with_the_members_copy` | It waits for the exact copy at the other member, instead of any. It no longer covers generation 0, which earlier directories have |

## Tests of a lagging lab's approval

`fork` [approves no list for a lab that lacks its step](bugs/fetching-fork-revokes-committed-amendment.md). Models that had not written the changes checked these tests.

| Test | Change | Verdict |
|---|---|---|
| `test_lab_whose_log_ends_before_the_step_counts_for_the_first_step` | It expected the implicit approval that was the bug. It now expects none, and runs a fork that commits after that lab's `amend` | Otherwise stricter |
| `fork_mesh` in peer/test_random_access.py | It runs `amend` for the labs without an approval | That could hide a missing approval, so it now asserts that only lagging labs lack one |

## Tests of `prepare`'s inputs

`prepare` [refuses copies and splits by a hash](repeated-inputs.md). A model that had not written the changes checked these tests.

| Test | Change | Verdict |
|---|---|---|
| Those that set `allow_duplicates` | Their inputs are copies | As strict, except for the helpers of test_stored_corpora.py and test_version_4_corpora.py. They hid whether an earlier release's command still runs without it, and now set it only for added copies |
| `test_finished_corpus_keeps_its_files` | It compares all ids of the added input, instead of its training file | As strict |
| `test_added_input_gets_the_ids_of_its_whole_text` | It no longer counted the separators of held-out files | Weaker. It now requires one at the end of each, and no empty piece |
| `use_version_4_split` | It selects the version, instead of replacing a method | As strict |
| `test_rate_limit_header_of_the_hub_is_honoured` | It passes `is_urgent` itself | Weaker, since nothing showed that a step does. `test_step_does_not_wait_for_a_long_rate_limit` now does |
| Three cases that refused CSV or an array | Each refuses another input with the same check | As strict |

With the refusal of shuffled copies, three tests of test_repeated_text.py and one of a SOCKS proxy changed their expectations: two warnings became errors, `--allow-duplicates` prints no warning, and `all_proxy` may name SOCKS.

## Tests that hole punching changed

A model that had not written these changes compared them with commit c352daf4.

| Test | Change | Verdict |
|---|---|---|
| peer/test_relays.py, and three tests of peer/test_joining.py | They set `hole_punching = false` | As strict: no assertion changed, and on loopback their links would not stay relayed. test_hole_punching.py kills a relay with the default setting |
| `test_stopped_labs_check_their_links_together` | It expects a punched link instead of a relayed one | Looser: no test had a stopped lab's `doctor` report a relayed link. It now has both cases, and passes |
| `test_relays_and_slow_peers_lengthen_the_step` | It adds `--relayed=6`, since `plan` now assumes punched links | As strict: the same six labs are relayed, with the same factor. It also requires that punched links cost nothing |

## Tests that quarantine and the gate replaced

A model that had written none of these changes read the diff of each changed test since commit c352daf4, and compared the deleted tests' names and promises with the new ones.
It found no changed seed, and no longer timeout.

| Test | Change | Verdict |
|---|---|---|
| `test_other_labs_compute_the_samples_of_a_lab_with_one_host` | New | **Asserted nothing** about self-confirmation: it read the world's counter, and only pools count that. With the right one it **failed** under `gradient_delay`: [fixed](bugs/only-host-confirms-itself.md) |
| The pipeline model check | Its peer remembered its deliveries after a restart | Unsound, since a real peer forgets them. It forgets them again, and only those steps are exempt, as in the fault model |
| `test_sums_from_wrongly_converted_weights_do_not_commit` | A log line instead of the status | Looser; that no step commits was still asserted. The status must now name the digest or the missing peer at 20 instants |
| The promise check | It reported only exclusions of healthy hosts | Looser. A quarantine in a history without a faulty machine is a violation too |
| test_tasks_without_targets.py | Deleted | That such a task verifies no host had no test. Restored in test_quarantine.py, and passes |
| test_cross_check.py | Rewritten | A tie of canary answers only alerts, by design. Its stall of 150 s is now tested for weights. The status is read once, and the row above covers the rest |
| test_integrity.py | A faulty reducer's senders may be quarantined too, and one corrupt transfer excludes nobody | Looser by design. Every sum is still compared |
| test_negated_gradients.py, test_faulty_processes.py, `test_samples_continue_after_the_context_length_has_grown` | They got further hosts or workers | Looser: they avoid the pool with one remote host, which the verifier had covered |
| test_domains.py | One more step before the exclusion | As strict: an exclusion needs a second mismatch, and both steps' sums are compared |
| test_term_norms.py | The limits moved to mesh/test_outliers.py | As strict for one wrong shard or sum. A sixfold error of a long answer is no longer an outlier |
| Retractions across a restart; held-out tasks; errors between CPU types | Deleted | The promises are withdrawn, and the docs state each limit |
| test_root_commands.py, test_readmit.py, test_memory_budget.py, test_restored_exclusion.py | Renamed fields | As strict |

## Tests that changed with the fence

A model that had not written the [fence](log-slots-and-fence.md) checked these.

| Test | Change | Verdict |
|---|---|---|
| simulator/test_abandoned_histories.py | The new history begins with a reboot of all peers. Before, two meshes diverged without any restart, which no restore can cause | As strict. With this set-up, c352daf4 still fails exactly the four tests that were expected failures. Without the fence, the two of a lagging member violate P1 again |
| `test_mesh_names_a_fork_if_a_live_backup_has_logged_a_change_of_members` | It replaces three expected failures that required the mesh to resume, and expects an exit that names `fork` | A smaller promise: the stall has become an error, not a recomputation. It still forbids any vote or commit. On real processes, the named `fork` continued with the reference's checksums |
| `restore_live_backup` | It waits for a backup that has every committed step, and no gradient of the change | As strict. Other backups give up a step, which the checker must reject |
| `test_mesh_decides_the_steps_whose_records_the_longest_log_has_lost` | The member with the gap now exits, and checksums replace the checker's comparison of hashes | Weaker, since the product is: c352daf4 kept that member. The manual states it, and the test now also requires that the error's remedy works |
| `test_sums_from_wrongly_converted_weights_do_not_commit` | With a second digest, it no longer checked the other member's status | No wrong step may commit, as before. The status is asserted again, and may name the missing peer or its digest |
| `test_start_without_a_majority_leaves_the_files_that_the_earlier_release_reads`, deleted; `test_start_raises_the_format` | A first start raises the format at once | A promise was withdrawn, and the changelog says so: after a trial start, only a backup returns to the earlier release. c352daf4 refuses the directory with status 2 and names both formats |

## Tests that changed with the peer's CPU in plans

A model that had not written [these changes](peer-cpu-plans.md), or those of the last three rows, compared them with commit c352daf4.

| Test | Change | Verdict |
|---|---|---|
| `test_the_pool_gets_a_version_during_its_evaluation` | The planner does not see its 1000-fold slowdown | As strict: no assertion changed, and the slowdown only holds the evaluation open |
| `test_two_open_steps_hide_a_moderate_overrun` | An overrun of 1.5 with 1,024 shards, instead of 1.9 with 512 | Looser, in both values. It now has 1.5 with 512 and 1.9 with 1,024. At the old values the lab keeps 93 of 128 shards, since an overrun is a latency |
| `test_links_that_show_a_common_slowdown_at_different_times_count_as_equal` | Deleted with the sustained rate | `test_a_slowdown_of_all_links_drops_no_lab` is unchanged and keeps the shards. It does not require equal chunks |
| test_solver.py, CPU cases | Core counts replace merge times; equal shares within 1% | Slightly looser. The slow peer has 3 times the cost for a byte, instead of 4 times that of merging |
| test_wan_plans.py | The slow peer may own no chunk; a lagging lab's resource is asserted | As strict: the limits are the same, and the old lookup had required one chunk only implicitly |
| test_rate_estimate.py | A collapse replaces a recent peak at once | The opposite expectation, by design. It pins the tick of both changes, and one slow sample still changes nothing |
| `test_a_killed_peer_delays_its_step_by_under_half[12.0-True]` | None | Deterministic: 1.422 steps, to the last digit, with six hash seeds on one to six cores. The limit is 1.5 |
| test_negated_gradients.py | The second host starts after the quarantine; both cases skip on unequal cores | Stricter, since no step may commit before. Looser on unequal cores, where the negated case used to run |
| `test_held_out_split_follows_documents` | 419 unique documents instead of 424 | As strict. `test_equal_documents_have_one_split_in_every_job_and_command` covers copies |
| net/test_congestion.py | New. BBR now needs loss as well as a long path | All four combinations are asserted, but only on a direct link. Its first form had relayed links too |

## Tests that changed with durable totals and quotas

A model that had written neither [durable totals](durable-totals.md) nor [quotas](quotas.md) compared them with commit c352daf4.

| Test | Change | Verdict |
|---|---|---|
| `test_totals_leave_without_that_of_a_late_task` | A late task holds back its host's total, instead of being detached | A smaller promise, and the manual states it. The test now allows one division, half the delay and under two gradients, and kills the workers of the waiting total |
| `test_a_total_that_opens_with_partly_delivered_retries...` | More than 2 shards in the total, instead of 6 | Looser without need. It expects 6 again |
| `test_a_failed_aggregator_costs_no_shard` | No lost total and no retry, instead of one lost total | Stricter. `test_a_failed_host_costs_only_its_own_shards` keeps the old bound |
| `test_attempts_whose_sums_exceed_their_memory...` | The sizes are asserted, instead of a blocked attempt | As strict: an attempt that adds its own sums has no cause to block |
| simulator/test_planted_host_bugs.py | The bugs are planted in `HostTotal` | Stricter: two further bugs, and the simulator's case also runs without its bug |
| `test_no_total_is_lost_with_its_aggregator` | New | It repeats each signal until it has hit a sender, and counts the losses of all tries |
| `test_a_retry_of_the_older_step_takes_the_cores_of_the_newer` | The kill moved from 60% of an attempt to 95% | Vacuous, since that retry needs no further core. Its checkpoint is now gone, the threads are asserted, and the limit is 1.1 shards instead of 1.25 |
| `test_hosts_get_attempts_according_to_their_cores_and_their_speed` | It counts a step's attempts, instead of those at its start | As strict, with the same counts and limit |
| test_cores.py, the tables of thread counts | `divide_cores` replaces both functions | As strict: exact counts. A retry no longer gets threads for a lag under 0.15 shards, by design |
## Tests that changed with the decision log

A model that had not written [this design](decisions-in-the-log.md) compared them with commit c352daf4. Tests of the ledger, the token markers and the copies in `/dev/shm` went with those mechanisms.

| Test | Change | Verdict |
|---|---|---|
| `test_members_add_approves_no_key_of_a_restored_invitation` | Deleted | The promise was broken: the log accepted the dropped key. It now refuses that approval, and the test is back |
| `test_lab_with_a_new_key_gets_the_exclusions_of_its_earlier_key` | Deleted | The promise held, but had no test. Its successor also found that a new key inherited the earlier key's tokens, which is fixed |
| `test_restore_makes_no_dropped_key_a_founder`, deleted; `test_founders_have_no_withdrawn_key` without restores | A founding has no log | Weaker, since the product is. It is an expected failure and a known issue, not a limit: c352daf4 covered it |
| `test_approver_that_cannot_upgrade_does_not_count`, deleted; `test_program_that_was_deleted_after_its_last_check_does_not_count`, inverted | A broken program counts | Weaker, since the product is. It is an expected failure and a known issue |
| `test_lone_member_has_a_copy_in_shared_memory`, and the lone member's restored exclusion and upgrade | Deleted | Weaker without a reboot. That is the design's limit, a restore of every copy, and the guarantees state it |
| `test_amendment_that_is_withdrawn_during_a_step_does_not_commit` | The withdrawal is too late, and a majority revokes the list | Another promise, by design. The final assertion is the same |
| test_stored_approvals.py, test_stored_format_5.py | Pending approvals lapse | By design, with an upgrade step. The checksums are the same |
| `test_simulator_finds_the_bug` | Two directed tests replace a sweep of seeds | They show that the checker notices both bugs, with a control. Nothing now shows that random scenarios reach them |
| test_root_commands.py | One test replaces nine | As strict: the others concerned the owner's files in `/dev/shm` |
| `test_early_labs_neither_await_nor_admit_a_key_that_a_late_lab_knows_as_dropped` | Two dropped keys may link to each other | Slightly looser. Neither is ready, or reaches a remaining member |
| test_damaged_log_amendments.py, test_lone_repair.py | They also delete `log-tail` | As strict: that file now holds entries, so the damage is greater and the assertions are the same |
| `test_withdrawal_takes_back_a_change_of_members_that_approve_joined` | It assumed the order of two labs' entries, and failed under load | It now names the change and both approvers |
| `upgrade --withdraw` | No test had a peer without a majority | It reported a withdrawal that then failed. It now waits for the log, and has a test |

No test runs the program of c352daf4. On real processes, its running mesh upgraded by its own `upgrade`, and labs that migrated at different times kept their revocations, members,
amendments and fork, with the reference's checksums. So did a first start that was killed, or got ENOSPC, at each rename, unlink and sync of the migration.
## Tests that changed with int8 Muon and 7-bit products

A model that had not written [these changes](seven-bit-products.md) compared them with commit c352daf4.

| Test | Change | Verdict |
|---|---|---|
| `test_cached_operands_do_not_change_sums` | The replacement of `multiply` also receives plain operands | As strict. A temporary assertion showed that cached operands still reach it, in both precisions |
| test_muon.py, test_gradient_delay.py | A parameter for `muon_precision`, and cases with an amendment | Stricter: each earlier case remains, with its expected values |
| test_numerics_versions.py | A new run has version 7 | As strict |
## Tests that changed with the data path and the token supply

A model that had not written [the data path](peer-data-path.md) or the token supply checked these. It wrote the first two changes itself.

| Test | Change | Verdict |
|---|---|---|
| `test_a_lab_with_a_failure_takes_the_late_shards_of_another_lab` | It waits until both labs compute real assignments of one step | Same assertions. New jobs had moved the simulator's random stalls: one delayed a lab by 0.84 s, which left it a probe for one step, as designed. It passes with 30 seeds |
| `test_a_lab_that_restarts_once_a_step_does_not_stop_the_majority` | A restarted process must deliver sums before the 12 restarts, instead of at a random one of them | Same limits. A lab that needs its whole uptime to catch up delivered in 0 to 7 of 12 restarts, by the seed; the majority's progress never failed |
| test_coded_chunks.py, the flipped bit | None, but the last byte of a coding had become padding | It no longer injected a fault. It now flips a plane and a code, and asserts that the decoded sum changes |
| test_sum_coding.py, rejections | `check_packed` rejects what `decode_sum` did | As strict for truncations and sizes. A flipped bit may now give a malformed sum, which test_coded_chunks.py follows through the all-reduce |
| `test_owner_detects_its_miscomputation` | Only the first merge of a batch is wrong | As strict: one wrong merge, as before batches |
| `test_the_pool_gets_a_version_during_its_evaluation` | The verification is held explicitly, and one chunk changes instead of all | Stricter, and independent of timing |
| `test_bit_that_flips_at_a_gather_during_the_previous_update` | 30 steps, and it asserts the flip | Stricter |
| `test_sums_from_wrongly_converted_weights_do_not_commit` | The status may also name the faulty peer during an election | As strict on commits. The third text still names that peer |
| `test_equal_labs_get_equal_work_unless_fewer_sums_shorten_the_step` | Five of 24 cases expect resting pools | By design. Those must gain 10% in the model and keep equal shares of shards; their chunk shares are no longer checked |
| The ports to the token supply in test_divergence.py, test_streaming.py, test_unhashed_inputs.py and test_planted_bugs.py | The same faults at the new attributes | As strict. The first also hides the other copies, which would now end the outage |
| test_remote_files.py, three cache tests | Deleted with their caches | The promises keep tests: reads of moved shards and changed rows in test_shared_tokens.py, and a changed row before its use in test_unhashed_inputs.py. A row's hash covers its loss weight |
| `test_a_new_aggregator_continues_with_deltas_and_its_host_verifies_once[slowed]`, changed by the checker | No job stalls while the aggregator is slowed | Same assertions. With 1 of 124 seeds, a job that was both stalled and slowed took 19 s, so the fault outlasted the step and the pool rightly moved the role again |
| `test_a_lab_whose_latency_only_delays_the_steps_gets_no_work_until_that_ends` | Shards in four of the last five steps, instead of in the last | As strict: the lab must return four steps sooner. A simulated stall of 1.05 s in its pass preceded the one step without shards |
| `test_a_labs_only_host_does_not_confirm_its_gross_error_while_another_lab_pauses` | Replacements pause until the same time, instead of for a random launch delay | As strict: with `OTHER_LAB_TIMEOUT_S` at 6 s, both one-host cases violate P2 |
## Tests that changed with the batch launchers and a lab's limits

A model that had not written [these changes](batch-launchers.md) compared them with commit c352daf4.

| Test | Change | Verdict |
|---|---|---|
| `test_only_a_lasting_lack_of_expected_workers_counts` | The exemption of a lab that only votes moved to the monitor | Looser: no test checked that exemption. `test_lab_that_only_votes_lacks_no_workers` does now, with real peers |
| `test_peer_tells_its_pilots_only_of_a_pause`, `test_credential_file_is_renewed_only_with_the_members_copy`, test_service_examples.py | Further mocks, and a variable that Slurm sets | As strict: no assertion changed |
| `assert_only_votes` of test_limits.py | Waits for `is_healthy` instead of sampling it | As strict. A follower that is two steps behind is not healthy: 6 of 600 samples around three restarts were not, all for that reason |
| `test_csv_cell_is_no_formula` | Deleted with the quoting | A member's name starts with a letter or a digit, which `check_member_name` enforces |

## Second reading of three preconditions

| Test | Verdict of a model that had not written the change, from its diff |
|---|---|
| `test_a_lab_with_a_failure_takes_the_late_shards_of_another_lab` | As strict: only the moment of the fault is more specific |
| `test_a_lab_that_restarts_once_a_step_does_not_stop_the_majority` | As strict for the majority's progress. It no longer shows a delivery during the series of restarts, but one before it |
| `test_a_new_aggregator_continues_with_deltas_and_its_host_verifies_once` | As strict in its assertions. The slowed case has no random job stalls during that one step |
