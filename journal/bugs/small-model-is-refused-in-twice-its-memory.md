# A small model was refused in twice the memory that it uses

- **Found by** an independent tester (a model), in a fix that was never released.
- **Symptom.** Peers with four local workers and a peak of 215 MiB exited after an upgrade in 512 MiB, asking for 713 MiB. `local` asked for 1,832 MiB
  and used 480.
- **Cause.** The new check of the workers' memory charged every peer its smallest budget, which has two windows of 128 MiB for spill files.
- **Fix.** A peer whose data is at most half a window counts only with its process and that data. Its budget is still the smallest one.
- **Regression**, found by an independent tester (a model). That also dropped the verifier's activations, so with 8,192 positions the kernel killed workers and verifiers at the
  advised limit. Now only its modules are omitted. The test is `test_a_small_models_limit_holds_the_activations_of_its_verifier`.
- **Cost.** None.
- **Test.** `test_a_small_model_needs_no_room_for_windows`. `test_the_default_budget_leaves_room_for_the_local_workers` required the refusal for a
  tiny model, and now has one of 8M parameters.
