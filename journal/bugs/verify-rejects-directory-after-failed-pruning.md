# `verify` rejected an intact directory after a failed rename

**Found by** the simulator, once it failed the writes and renames of every file.

**Symptom.** `the gradient of step 3 does not match its record`, until the next pruning.

**Cause.** Pruning removed an old snapshot's gradients even if that snapshot's rename to a checkpoint had failed. `verify`
expects the gradients after every file that is named as a snapshot.

**Fix.** After an I/O error nothing is removed. On a full disk the old snapshot goes with its gradients, unless its step is
permanent, and `verify` does not require the gradients between a permanent snapshot and a later one.

**Cost.** A disk that is too full for a rename loses one default checkpoint.

**Test.** `tests/storage/test_refused_renames.py`.
