# Audits behind a slow link waited longer than their transfer

- **Found by** an independent tester (a model), and while examining [the required waits](overdue-audit-waits-for-very-slow-link.md#the-waits-that-remain).

| Symptom | Cause | Fix |
|---|---|---|
| An outlier's audit took up to two transfers of the weights | A background audit kept the only independent worker, or its link | A required check ends that audit. The peer queues one chunk of its weights at a time |
| An audit never ended if the slow host's workers died sooner than one transfer | Each retry requested the first stages' weights again, before its checkpoint | After two deaths, a worker without weights loads the checkpoint first, and fetches from its stage on |
| A sample waited without limit if those workers never got even one stage | Deaths during a wait for weights were no failures | Eight of them without progress make the host [failing](failing-host-stalls-overdue-sample.md) |

- **Failed attempts.** Changing only the order of the requests did nothing: a source answers in index order, and a relay requested its stripe first.
  Letting an overdue sample end a background audit too discarded audits that had almost finished.
- **Cost.** Such a retry has two chunks in transit instead of 16, and relays nothing until its checkpoint has arrived. An ended background audit confirms nothing.
  Beside a failing host, as beside an absent one, a host is audited only by its own workers.
- **Tests.** `tests/pool/test_required_waits.py`.
