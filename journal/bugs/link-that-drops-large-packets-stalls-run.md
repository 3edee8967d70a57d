# A link that carried heartbeats but no gradient held the step

- **Found by** independent testers (models).
- **Symptoms.** A link between two followers that dropped large packets stalled the run without end. A follower whose
  link fell to 20 KB/s held a step for minutes. With either link cut completely, training went on.
- **Cause.** The plan counted a computed sum as delivered, and moved chunks only from labs without heartbeats.
- **Fix.** `mesh/planning/delivery.py` derives from the receipts which links still owe data. Once a majority with workers
  has waited for the others for three times what it would need for the step, and at least 6 s, the plan leaves out one
  end of each late link, for ten times that timeout. A leader that is such an end resigns, and briefly withholds its
  promise, so that its successor needs no gradient from it. A timeout that finds no new link doubles the step's next one,
  so the slowest transfer still completes if there is no alternative.
- **A failed attempt.** A greedy choice of the ends found no majority among 16 peers with many faulty links, and
  quadrupling every timeout made the search take minutes. The choice now backtracks.
- **Cost.** While a fault lasts, retrying the link takes about a tenth of the time. A lab whose link has recovered stays
  idle until the retry.
- **Test.** `test_steps_commit_although_links_carry_only_heartbeats`,
  `test_a_link_that_becomes_slow_holds_a_step_for_a_bounded_time`, and the simulator's `payload_cut` outage.
- **A replaced test.** `test_a_slow_link_among_eight_fast_ones_gets_no_work` required the first step to last five times
  as long as later ones, which is this stall. It now compares all steps with a mesh that lacks the slow lab.
