# A restored founder went on alone

**Found by** the independent check, after which only the docs were changed. Independent testers, which were models,
reproduced it.

**Symptom.** A lab founded a mesh alone and was backed up. Others joined. After a restore of the whole directory it
committed a second history, and reported itself current.

**Cause.** The restored `members.toml` named only the founder, whose recovery needs no reply. It refused the others'
certificates, so it never heard of them. With two or more members, recovery finds the next change by itself.

**A first attempt was incomplete.** The fix below missed a peer that
[becomes the only member during its replay](restored-peer-recovers-alone-during-replay.md). It also took for granted that the
others ignore a second history, but they [fetched it and crashed](restored-founder-crashes-healthy-peers.md).

**Fix.** Both kinds of evidence that survive a restore are used.

- The peer keeps a copy of its latest `members.toml` beside the vote hash. If that is later than the directory's, it uses
  the copy, recovers among those members, and rewrites its own file once it has logged that change.
- A member without a link to a former lone member sends it a notice twice a second: the step of its latest change of
  members, with a keyed hash, as a TLS server name. Python's `ssl` cannot accept an unknown client certificate, so nothing
  later in the handshake would arrive. A lone member listens for 2 s before it leads. On a notice of a change that it
  lacks it writes that step into `members.toml`, so that no later start leads, and exits with instructions.

**What remains, and why.** Suppose the machine has rebooted or is another one, and no member reaches it. Its disk,
`/dev/shm` and every packet that it receives are then those of a true lone member that was switched off at the time of the
backup. A program does the same in both cases, and the true lone member must train. So the restored one trains until the
first notice arrives. The same holds for a founder without an address, which nobody can dial. That bug has
[its own entry](unreachable-restored-founder-trains-alone.md).

**Cost.** A lone member with an address leads 2 s after its start.

**Tests.** `test_restored_founder_never_continues_alone`, `test_notice_is_valid_only_for_its_run_recipient_and_step`.

A tester (a model) later noticed that members sent no notice while they held a dead link, for up to 20 s. They now send
one whenever heartbeats are missing (`test_former_lone_member_is_notified_while_its_link_is_silent`).
