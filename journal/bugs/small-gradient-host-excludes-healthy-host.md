# Faulty hosts set the reference for outliers

- **Found by** independent testers (models). The first two symptoms came from the fix of [an earlier bug](outlier-gradient-partly-commits.md).
- **Symptom.**
  1. One of two hosts computed gradients below 1/16 of the correct ones. The healthy host was excluded as an outlier, and the faulty one trained alone.
  2. An outlier waited for its audit while another lab computed the shards. It became the next step's reference, so the next outlier committed.
  3. Outliers passed if faulty hosts were most of the machines, or if one ran all tasks.
- **Cause.** One median, which the accused or its opponent could set, served to select audits, to convict, and as the next step's reference.
- **Fix.** Without a third host, a norm convicts only against the accused machine's own other results, or an uninvolved host's. An assignment with an outlier becomes a reference only once it is delivered. The previous step's median also selects audits, unless all of several machines exceed it.
- **Failed attempt.** Using only earlier steps' norms left one faulty worker of a host undecided in the first step, although the host's other tasks were normal.
- **Cost.** If one of only two hosts is faulty from its first task, nothing tells too large from too small, so the pool [waits](two-hosts-with-an-outlier-exclude-neither.md) for a third host or an operator. A pool of one machine audits a step whose norms all rise 16-fold.
- **Test.** `tests/pool/test_outlier_references.py`.
- **Adapted reproduction.** A tester's script for [another bug](suspect-worker-confirms-itself.md) got its exclusion from a host that was faulty from its first task. In its copy, that host computes correctly at first.
