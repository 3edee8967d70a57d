# `local` refused a marked fork whose list had committed

- **Found by** an independent tester (a model), on real processes. A regression of d40e9e27.
- **Symptom.** One lab approved the list with `amend --approve`, and steps committed with it. `local --dir FORK` then refused the list as unconfirmed.
- **Cause.** `amend --approve` leaves the mark in run.toml, and the check counted only unmarked peers.
- **Fix.** The check accepts the list of the fork's latest logged step, if that step follows the fork point. A vote does not count.
- **Rejected.** Skipping the check for every list after such a step: a marked run.toml can lack a committed amendment for a later step, which `local` would then withdraw.
- **Failed attempt.** 06deb384 accepted every list that begins with that one. A second tester showed that `local` then trained with an amendment that the fork had withdrawn.
- **Cost.** One further read of the log, in a marked fork only.
- **Tests.** `test_mark_is_ignored_for_the_list_of_an_own_step` and `test_marked_amendment_that_the_fork_has_not_committed_is_refused`.
