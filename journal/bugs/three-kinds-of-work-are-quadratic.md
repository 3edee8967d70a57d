# Three kinds of work are quadratic (open)

- **Found by** an independent tester (a model).
- **Symptom.** Thousands of amendments, permanent checkpoints or tasks of one step each took tens of seconds or more.
- **Cause.** `get_settings` applies all earlier amendments again once they exceed its cache. A start lists its directory for each stored state. The
  auditor visits every ended attempt in each reconciliation.
- **Fix.** The amendments are [fixed](amendment-list-takes-quadratic-time.md). None has been tried for the others. No result is wrong.
- **Cost.** None.
- **Test.** tests/test_growth.py, strict expected failures that count calls.
