# The other members store a lab's exclusions

[Logged decisions](decisions-in-the-log.md) have replaced this design.

## The problem

A backup from before a host's exclusion, restored after a reboot or on another machine, let that host compute again.
The [copy in `/dev/shm`](bugs/restored-host-evidence-readmits-excluded-host.md) covers neither case. A fault that a canary shows
is found before the host's first task. One that needs real data commits until the host's next sample.

## Options

None of the rejected ones was built.

| Option | Verdict |
|---|---|
| A copy in the home directory | A container or another machine has none |
| Every machine is suspect after a start without the copy | Every ordinary reboot would trigger it, and it could never end, since the host may return at any time. A pool of short-lived machines would run at the verifier's pace. An intermittent fault passes one audit anyway |
| The same, only if an inode or a ctime shows a restore | Misses volume snapshots, and slows every moved lab |
| The excluded host remembers | Pilots have no lasting disk, and this one's machine is faulty |
| **A further entry in the approval ledger** | Chosen. The ledger already replicates and saves each lab's latest decisions, and tells when a majority has answered |

`peer/evidence_replica.py` merges the others' copy as a start merges the one in `/dev/shm`. The pool delivers nothing while a reachable
member announces a newer copy. A lab without accusations has no entry, so it costs nothing. The other labs can read the accused hosts' names.

## Readmissions

A tester (a model) found that a merge applied the file's readmissions to the copy, but not the reverse. A backup from before a
`readmit` thus excluded the host again. Applying them by name in both directions is unsafe: a restored peer can convict the host again
before the copy arrives, even with an equal reason. So each accusation gets a random id too, and a readmission counts only if its
side has every id of that host. Of two concurrent ones, the accusation wins.

## What a restore of every member loses

Take a lone member, or a mesh whose members are all restored. Compare two histories: in one the host was excluded after the backup, and in the other
the peers were stopped at the backup and the host is healthy. After the restore and a reboot, every byte that the peers can read is equal in both.
So they must refuse the host in both, or in neither. To refuse it in both is to refuse every host after every reboot, since any of them may be that one, which breaks P4.
A test of the host decides nothing for an intermittent fault, or one that needs other data, so the proof holds only for those. An audit of each machine's first task
would find a lasting fault. It was not tried; short-lived machines would run at the verifier's pace unless other hosts did those audits. The restored peer still gives each
worker a canary before its first task, so the host is where it was before its fault was first found. The expected failure is
`test_a_lone_members_exclusion_outlasts_a_restore_after_a_reboot`.

An accusation is also lost if its machine is lost before the next heartbeat.
