# Every operator's decision is a log entry

## Problem

Nothing could commit without a gradient, so [approvals](approvals.md) had their own replication: a ledger with wall-clock sequences, which counted only while a lab was reachable.
[Upgrades](local-upgrades.md), tokens, revocations and [exclusions](replicated-evidence.md) each added a file and a copy in `/dev/shm`, by which a start guessed whether it had been restored.
Eleven rows of the known issues came from that: a withdrawn change committed, a revoked credential worked, or an upgrade left no majority.
[Control entries](log-slots-and-fence.md) removed the reason for all of it.

## Design

`mesh/decisions/state.py` folds the log into one `DecisionState`. A lab stores only its own requests, in one file. Its peer submits each that the log lacks,
and *previews* them on top of the logged state, so a revocation applies at once. The same preview serves the commands of a stopped peer, a lone member and the founding,
which therefore need no code of their own.

| Question | Options | Choice |
|---|---|---|
| When does a change of members commit? | At the approval that completes its majority; or with the next record | The record. Recovery, `members.toml`, forks and the repair of lost records all name a list by its step, and the new members must hold that step's state. A record includes the entries before it, so log order still decides each withdrawal. As before, a finished run cannot change its members |
| When does a list of amendments commit? | The same two | The approval. That deleted the expected list in heartbeats, the delay of its readoption, and the rules for a list that ends the run |
| Is a request deleted once it is logged? | Yes; or keep the latest of each subject | Keep it. Logging then needs no second write, and a lone member whose `data/` is deleted keeps its revocations |
| In which order are a lab's requests logged? | One at a time; or all at once | All at once. A lagging peer cannot tell that its first one is logged, and would hold back an approval that the leader waits for. So commands of different subjects commute, and a later one names those that it replaces |
| Can an approval that was saved with the peer stopped miss its step? | Rely on the request's arrival; or announce it in heartbeats | Heartbeats. After a warm restart a small step commits sooner than a request is repeated |
| Who follows an upgrade? | Only a peer that has the entry; or also one that hears of it | Both. The first peers that execute the new program can take the majority with them, so refused handshakes keep their note |
| 16 labs approve one list of 4 MiB | A proposal and approvals by digest; or one command that the leader shortens | One command, since founders approve at the same time. A list without room is logged as a refusal, so that a finished mesh can still be extended by a shorter one |

## What failed

| Guess | Found by | Fix |
|---|---|---|
| `RevokeAll` may drop the digests of every other generation | The check of all orders: a stale request, logged between a `Revoke` and the `RevokeAll` that it followed, dropped that revocation | It drops only those of replaced generations |
| One member that has upgraded by the log is enough to follow | Reading the earlier tests: a lab that has not gone back would draw the others into the new version again | Its log must be longer than the follower's |
| Two corrupt copies of the requests can count as an empty file | The same: a generation that was never logged would become 0, which admits every credential | A fallback generation, which applies only if the log has none |
| A record's entries need no other copy | Three tests that compute a lost record again: its hash now covers approvals, which nothing could rebuild | `log-tail` keeps the entries of earlier steps |
| A lab needs no copy of other labs' approvals | A peer without `data/` refused to start, since only they had shown that its deleted files were dropped | Its own file has the last committed list that adds files |
| A fork needs only its own lab's exclusions | The reproduction of a lab that enters a fork by `init`: its excluded host was admitted again | Every forked lab submits the others' too |
| A decided upgrade cannot be withdrawn | A lone member whose program hung could then stage no other version | A command that has seen the decision goes back from it |

`tests/mesh/test_decision_model.py` applies every order of up to six requests and steps, through the real log, with the simulator's independent tally. Paxos's model check needed no change, since a command is opaque to it.

## Cost

- Without a majority nothing is logged, and `join` is refused except at a founding. An upgrade needs 11 of 16, or 3 of 3.
- A restore without a reboot no longer keeps a lone member's later decisions, or a founding inviter's. `/dev/shm` covered only that half of the restores; both halves are now one stated limit.

## Reproductions

23 of 29 reproductions that concern decisions pass. Nobody else has checked the replacements for the rest.

| Script | Why it fails | Instead |
|---|---|---|
| `restore_revives_withdrawn_founder_key` | It waits for suspended tokens | Nothing: a founding inviter's restore is now a stated limit |
| `concurrent_joins_delete_founder_key` | It reads `invitations.toml` | `tests/peer/test_guest_sessions.py` |
| `lagging_lab_of_fork_readmits_excluded_host` | Its pilots use a credential that `init` revokes | `tests/peer/test_lagging_fork_lab.py` |
| `trial_start_blocks_return_to_earlier_release` | Format 6 has no way back | A backup |
| `only_host_is_excluded_at_first_fault`, `replaced_workers_host_escapes_exclusion` | They wait for a hold, which quarantines have replaced | `tests/pool/test_quarantine.py` |
