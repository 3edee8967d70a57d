# A long list of amendments took quadratic time

- **Found by** an independent tester (a model).
- **Symptom:** thousands of amendments took tens of seconds to load, and as long for a step's data position. A list beyond 4 MiB was refused only after that.
- **Cause:** `get_settings` hashed the whole list for its cache of 256 results, and applied all earlier amendments after a miss. Validation built a new run for each amendment.
  `find_first_change` hashed every prefix, and a new source was compared with all earlier ones.
- **Fix:** a run computes all its settings once, each from the previous ones, and finds a step's by bisection. Validation and comparison take one pass.
  `init` refuses 100,000 amendments (5.6 MB) in 5.6 s, and accepts 5,000 in 1.8 s.
- **Not changed:** the work on the corpus is still quadratic in the amendments that add files, each of which also needs a scan.
- **Cost:** one small struct in memory for each amendment.
- **Test:** `test_work_is_linear_in_the_amendments`. It counts executed lines, and replaces `test_data_position_is_linear_in_the_amendments`.
