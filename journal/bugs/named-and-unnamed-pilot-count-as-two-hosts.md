# One machine counted as two hosts if only one of its pilots had BURSTMESH_HOST

- **Found by** an independent tester (a model).
- **Symptom.** At `audit_fraction = 1`, a faulty machine's two pilots confirmed each other, wrong steps committed, and the healthy host was excluded.
- **Cause.** The failure domain was the given name for one pilot, and the boot id for the other.
- **Fix.** Once a computing worker without a given name has registered, its boot id is the failure domain of every worker with that boot id, earlier ones included (`pool/kernels.py`). Evidence against either kind of pilot makes the other suspect.
- **Cost.** Named clones with one boot id count as one failure domain if a pilot on any of them lacks the variable. They still audit each other as machines.
- **Test.** `tests/pool/test_host_names.py`.
