# The duration of CI

`.ci/run` took 1,237 s on 32 cores, and its limit is 20 minutes. Other jobs kept the load between 50 and 100 in the runs below, so only CPU times compare.

| Finding | Change | Gain |
|---|---|---|
| Importing ml_dtypes takes 0.9 CPU seconds, and every peer, worker and verifier did so | Only a bf16 import or export loads it | A worker's imports: 1.18, 1.33 and 1.18 CPU seconds before, 0.35, 0.29 and 0.29 after. Every replaced worker starts that much sooner |
| Random faults revealed two planted bugs in about one of 100 seeds. One test failed after an unrelated change of timing | Directed faults, with a control | 367 s to under 10 s |
| A fork after the end of a log was as rare | The simulator draws such steps more often | 283 s to under 35 s |
| Under `PYTHONDONTWRITEBYTECODE`, each process compiled the editable package | `compileall` before the tests | Not measured alone |
| The kernels were built twice, and the linters and the export's tests ran before and after the suite | One build, and parallel jobs | 35 s and 240 s leave the critical path |

I expected a few long tests to decide the duration. But the suite is bound by CPU time, and 22 test processes instead of 17 gained nothing under that load.
The per-test durations hid the import, since it was spread over thousands of child processes; `python -X importtime` showed it.

## A short `make test`

The 4,330 tests took 212 CPU-minutes at commit b2e5017, so nearly two hours on two cores. `make test` now has 992 of them, and took 409 s on two cores of
a loaded machine, without the installation. Its seven longest tests are the scenarios of the promises with real processes. CI runs the others beside it.

The selection is one list. Marks in the test files would hide its total cost, and a limit on each test's duration would drop exactly those scenarios.

Two tests take almost four minutes under load, and work stealing could start them last. A parallel run now starts with the longest tests. That gain was not measured alone.
