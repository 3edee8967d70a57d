# Upgrades store nothing about other labs

[Logged decisions](decisions-in-the-log.md) have replaced this design.

## Problem

Approvals of upgrades were replicated and stored like those of amendments. But an upgrade needs a working program in each lab at one
moment, which no stored approval shows. Readiness messages, reports of applied upgrades and the repair of restored files were added to
infer it, and a lab that was down or had changed its program in the last minute still counted. A minority could then upgrade.

## Options

| Option | Outcome |
|---|---|
| Each peer upgrades at its step, without counting | One lab's mistake splits the mesh |
| Count the members that currently stage the version, and check only the own program | A program that broke after its last periodic check still counts for up to 60 s |
| **Two phases: a majority is due, then a majority is ready after a new check** | Chosen. A ready peer refuses a withdrawal, so no successful one strands another peer |
| Count only members with an open link | With a bare majority, the first peer to execute its program ends the others' majority for a whole start. Reports therefore last 15 s |
| A field in every heartbeat | Refused handshakes need the same data, so one message serves both, and is sent only during an upgrade |
| The old `peer` command starts the new program | A restored backup then starts a withdrawn version, and nobody stores the withdrawal. It exits and names the program |

## Costs

- A stopped approver does not count. A late peer must reach a majority, where one upgraded member sufficed.
- A peer that is stopped, or whose program breaks, in the seconds after it became ready leaves the others without a majority until it returns.

## Withdrawals are the exception

The first version stored nothing elsewhere, so a backup from before `upgrade --withdraw` staged the upgrade again, and that lab counted toward a majority.

| Option | Outcome |
|---|---|
| Count a staged upgrade only while `/dev/shm` has a copy | Not built. Every reboot before the step would withdraw a lab's consent |
| Bind it to the file's inode and ctime | Not built. It misses volume snapshots |
| **The ledger replicates the sequence of each lab's latest withdrawn upgrade** | Chosen. Only that lab reads it, and it can only void an upgrade, so no stored entry ever counts toward one |

Going back from an applied upgrade is a withdrawal too. The first attempt missed that, and a tester (a model) had two restored labs repeat a reverted upgrade.

A peer is not due until a majority has shown it their ledgers, or a member runs the new version. The second case keeps a late peer, whose links are refused, from waiting for good.

## Check

Three running peers of commit 123f9b9 with a tiny model approved this version with their own `upgrade`, for step 445. All ran it by
step 531, with their process ids and a pending approval. The 766 checksums equal those of 123f9b9's `reference`. That was one run.
