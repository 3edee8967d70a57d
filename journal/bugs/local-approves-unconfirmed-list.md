# `local` approved a list that `fork` had marked as unconfirmed

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** `local --dir FORK` trained without the parent's amendment, although `fork` had said that the first step waits.
- **Cause.** `local` approves its run config's list for every peer, and did not read the mark.
- **Fix.** `local` and `api.run_local_mesh` refuse a marked peer's list before they change an approval or a config, and name the `amend` commands.
  A list that a majority has without the mark is accepted, so one lagging peer stops no fork. So is a list that no marked peer has, which is the operator's own.
- **Tests.** tests/testbed/test_local_unconfirmed_fork.py.
