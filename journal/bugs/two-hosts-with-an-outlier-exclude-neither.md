# Two hosts with an outlier exclude neither (partly open)

- **Found by** a model that compared the docs with those of ce3ffbc: "If two attempts differ and no third host exists, the one with an outlying norm loses".
- **Symptom.** A pool of two hosts delivered nothing, although one had far too large gradients.
- **Cause.** That rule [excluded a healthy host](small-gradient-host-excludes-healthy-host.md) whose opponent's gradients were too small. Its fix
  needed a reference from the accused's own tasks or an uninvolved host's, and ignored two other kinds of evidence.
- **Fix.** The previous step's results that two failure domains agreed on are a reference, so a host that only audited has one. And the larger norm
  loses if only its machine contradicts itself when the assignment is computed again, which proves a fault there.
- **Cost.** None.
- **Rejected, on paper: older references.** They are of other weights. After a faulty host has computed for a hundred steps, nothing bounds
  the true norm by a returning healthy host's earlier ones. That effect has not been measured.

## What remains

A host that reproduces its outliers, and has no result in the pool's last step. No rule on the workers' results can exclude it safely:

1. Let model M have the gradients g, and let host A compute 64 g. Host B is healthy.
2. Let model M' have the gradients 64 g, as a custom model with a gradient hook does. A is healthy, and B computes 1/64 of them.
3. In both pools A always reports 64 g and B g, with equal losses, and any earlier step has only B's results.
4. So a rule that excludes A in the first pool excludes it in the second. B is then the only host, confirms itself, and wrong steps commit.

The number of workers or tasks of each host is equal in both pools too, so a median does not help. A computation by another machine does, but that is
a third host. The norms of other labs could stand for one, where there are any; that was not built, and the steps commit there anyway.

## Tests

In `tests/pool/test_outlier_references.py`:

- `test_a_host_that_only_audited_the_previous_step_loses_with_an_outlier`
- `test_a_host_that_contradicts_itself_loses_only_with_an_outlier`
- `test_too_large_and_too_small_gradients_give_a_new_pool_equal_results` runs both pools of the proof.
- `test_of_two_hosts_the_one_with_reproducible_outliers_from_its_first_task_is_excluded` is expected to fail.
