# A withdrawal reported success for a committed change

- **Found by** an independent tester (a model).
- **Symptom:** it exited with 0 on a peer that reached nobody, and after a later list had extended the withdrawn one.
- **Cause:** "every reachable member holds it" is true of no members, and only the present list was compared.
- **Fix:** a majority must be reachable, and every list that has been committed since the approval counts, for members
  too.
- **Cost:** without a majority the command waits for 120 s and exits with 2. The decision is saved first.
- **Test:** tests/peer/test_withdrawals.py.
- **The first attempt failed:** a corrected approval, which withdraws the earlier one, also waited for a majority and
  failed. It now says that it cannot tell.
