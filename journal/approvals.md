# Approvals that are used once

[Logged decisions](decisions-in-the-log.md) have replaced this design.

## The problem

At b4e17e2 an approval named the digest of the list that it replaced, and a leader kept any list that had once
had a majority. Reproductions on real processes showed three faults:

- Revoking an amendment brings the earlier list back, and with it every old approval of the amendment. One
  restored backup, or two labs leaving, then made a majority, and step 300 trained at the revoked rate.
- A list whose approvals were all withdrawn still committed, and `--list` showed nothing.
- A rescue fork whose labs mistyped one rate had no majority for either list, so it replayed the bad one.

Only the chosen options below were built. The others were rejected on paper.

## Naming the state

| Option | Outcome |
|---|---|
| A revision counter in the record | Changes record hashes, and a peer that replays an older record would compute another one |
| The list's digest in abbreviated records | A new format, and old archives still lack it |
| **The approval names its base step; records that change the list are never abbreviated** | Chosen. No format changes. Whoever counts checks in its own log that the list has not changed since. Peers need not agree on a revision number, which old archives could not give them |

In an old archive the next complete record stands for an abbreviated change. That is too late, which can only
void an approval. The same index gives `fork --fetch` the amendments of an archived step. For an old archive
the fork takes those in effect from the latest record instead.

## Withdrawals

A base step does not help when the state has not changed: approve, back up, withdraw, restore. Only the other
labs can remember that.

| Option | Outcome |
|---|---|
| Commit each withdrawal in the log | A stopped or finished mesh has no next record |
| **Every peer keeps each lab's latest decision; heartbeats carry only sequence numbers** | Chosen. It also gives `--pending`, and takes whole member lists out of the heartbeats |

The sequence is the wall clock, since a restored counter would reuse numbers. A leader proposes only when no
reachable member has a newer decision than it has.

With copies everywhere, the approval of a lab that is down could count. The first design did so. But then a
withdrawal in a stopped peer's directory would have no effect, while the command reported success. So only
reachable approvers count. The price: with a bare majority, one approver's crash delays the change, and it
lapses if `from_step` passes meanwhile.

## Forks

| Option for labs that disagree | Outcome |
|---|---|
| Any run waits if a majority wants the step changed, each differently | An unattended run could stall. It also misses 8 labs against 3, with 5 down |
| **A fork's first step needs a majority for one list, even the unchanged one** | Chosen. `fork` approves the parent's list, so an unedited fork still starts |

A fork from before a lab left needed that lab for its first recovery. Skipping recovery in a new fork is unsafe,
since a lab can delete its fork and make it again. Instead the departed members enter the fork's id, and no peer
pins their keys. They then provably never vote, so recovery counts them as recovered members without votes. That
also keeps a replaced, leaked key out of the fork. If no majority would remain, `fork` says which labs it needs.

A change of members used to overwrite `members.toml`, and with it a fork's own ports. Putting the local addresses
into the approval would have made labs with different proxies disagree. Now the peer rewrites only the addresses
that the change itself changes.

## Manifests and upgrades

A peer fetches an added source's manifest as soon as any lab approves the source. Its digest ignores file names
and headers, so two labs' files can differ in bytes: a download uses one server, and a lab whose files have
other sizes hashes its own.

| Upgrade | Outcome |
|---|---|
| Everybody runs `peer --until-step K`, and restarts by hand | The mesh idles until the ninth operator is awake |
| Old and new protocols side by side | Code only for old programs |
| **An approval; the peer executes the new program once step K is committed** | Chosen. Nobody has to stop exactly at K, because the new version opens the old data. Without a majority nobody changes, so the mesh cannot split evenly by mistake |

In one run of the test, three peers with a tiny model and another mesh protocol, the log shows about 2 s between
the last old and the first new commit. A 355M peer's start, which loads a snapshot and replays gradients, was not
timed here, nor were pilots of two versions.

## How it was checked

The nine new cases on real processes fail at b4e17e2. The simulator's operators now revoke, withdraw and approve
late, and a restored disk brings back its approvals. Its checker judges each new proposal, and finds three planted
bugs: an ignored base step, counted withdrawals, and a fork that starts without a majority.
360 seeds on 1 to 5 peers gave no violation, with 2,439 proposed lists, 1,121 withdrawals, 196 revocations, 602
restored disks, 336 forks and 374 changes of members. It withdraws only amendments, and models neither departed
members of a fork, nor manifests, nor upgrades: those have tests on real processes.
