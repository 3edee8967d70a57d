# `local` refused a marked fork whose list had committed

- **Found by** an independent tester (a model), on real processes. A regression of d40e9e27.
- **Symptom.** One lab approved the list with `amend --approve`, and steps committed with it. `local --dir FORK` then refused the list as unconfirmed.
- **Cause.** `amend --approve` leaves the mark in run.toml, and the check counted only unmarked peers.
- **Fix.** The check accepts a list that begins with the list of the fork's latest logged step, if that step follows the fork point. A vote does not count.
- **Rejected.** Skipping the check for every list after such a step: a marked run.toml can lack a committed amendment for a later step, which `local` would then withdraw.
- **Test.** `test_mark_is_ignored_for_the_list_of_an_own_step`.
