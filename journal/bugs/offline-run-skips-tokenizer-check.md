# Offline, a new run accepted a corpus of another tokenizer

- **Found by** an independent tester (a model).
- **Symptom.** With only a base's config and weights in the cache, it was fine-tuned on the ids of another tokenizer, with status 0.
- **Cause.** A failure to list the base's files was taken for the absence of a tokenizer.
- **Fix.** If there is a tokenizer to compare it with, a new run refuses a base on Hugging Face whose tokenizer can be neither loaded
  nor ruled out. A run that has begun compares new sources with its corpus, and needs no base.
- **Cost.** That refusal. `burstmesh plan` fills the cache while the machine is online.
- **Test.** `test_offline_run_must_compare_the_tokenizer_of_its_base`.
