# A lone member waited for another one after it had lost its change of address

- **Found by** an independent tester (a model).
- **Symptom.** After `data/` was deleted, or restored from at least two steps before the change, the peer logged "catching up" without a
  limit.
- **Cause.** members.toml names the later step, so the member may not vote, and it can recompute only logged steps and that one.
- **Fix.** The start raises `LostStepError`. Its remedy is a fork, or without any step `init`, since deleting `data/` leaves members.toml.
- **Cost.** None.
- **Tests.** `test_data_from_before_a_change_of_address_has_a_remedy`.
