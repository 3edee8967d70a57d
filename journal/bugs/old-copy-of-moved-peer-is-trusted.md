# An old copy of a moved directory was trusted

**Found by** independent testers, which were models.

**Symptoms.** A lab copied its directory to another disk, ran from there, and later went back to the old copy without
a reboot. That copy voted at once, and committed steps got second checksums. It happened in two ways: the new copy had
started with `--trust-disk`, or the member had been alone at the move and then committed alone although its
`members.toml` named three.

**Cause.** The vote hash in `/dev/shm` was keyed by path, and nothing voided the old path's. An ordinary recovery of the
new copy supersedes the old one in every majority, but `--trust-disk` announces its incarnation to nobody, and a lone
member has nobody to tell. Also, a voter with a matching hash ignored that `members.toml` named a later change.

**Fix.**

- Each hash carries the member's id (key, founders, run and fork). A start removes the hashes of that member's other
  paths on the machine.
- A peer whose `members.toml` is ahead of its log neither votes nor recovers as the only member, whatever its hash
  says. This also holds if the old copy is on another machine.
- `--trust-disk` refuses a copy whose original's hash it has not removed, as after a move to another machine.
  `vote-location` holds the inode numbers of the directory that last voted, and the ctime of its `founders.toml`.

**Attempts that failed.** A tester, which was a model, got a second history from the first refusal in two ways.

- It exempted any directory with a matching hash, and a copy that only waits in recovery writes one. Now the stored vote
  state must be a recovered one too.
- It compared only inode numbers, and two new XFS volumes allocate the same ones. No copy of a file keeps its ctime.

**Why that refusal is needed.** Let c move to a second machine while b is down, and commit with a. The first machine and b
are then exactly as they would be if nothing had happened. Two of three must resume after a process restart, so they would
commit. Only the second machine can prevent this, by waiting for b. A block-level clone keeps its inode numbers and is
not recognized.

**A copy that omitted `vote-location`** passed too, as a tester (a model) showed with a second history. `data/start-location`
now tells that from a deletion after the refusal.

**Directories of earlier releases** have no `vote-location`, so their copies passed, as a model noticed in the code. The
first start now writes one: the directory is a copy if the ctime of its `founders.toml` is later than its last commit.
That misses a copy on a machine whose clock lags by more than the time between that commit and the copying. Refusing
all such directories would have refused every upgraded original after a reboot.

**Rejected.** One hash for each member would let two running copies both count as current. An expiry of the hash would
end the promise that a peer can be stopped for any time.

**Cost.** One new file, `vote-location`. A `chown`, `chmod` or hard link of `founders.toml` also changes its ctime. Until
the peer has started normally again, `--trust-disk` then needs `vote-location` deleted, as its error says.

**Tests.** `tests/peer/test_directory_copies.py`; `test_old_copy_with_a_matching_vote_digest_obeys_later_pinned_members`;
the simulator's `directory_move`.
