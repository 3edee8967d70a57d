# The alert for an empty pool counted aggregators

- **Found by** an independent tester (a model).
- **Symptom.** With an aggregator and no worker, `BurstmeshPoolEmpty` never fired.
- **Cause.** The pool's status counted the aggregator as an idle worker.
- **Fix.** Aggregators have a state of their own, which the rule omits.
- **Cost.** A copy of the rules needs that change too.
- **Test.** `test_an_aggregator_is_not_counted_as_an_idle_worker`, and `examples/prometheus/rules_test.yml`.
