# A base model with another tokenizer was accepted after an edit between `init` and the first start

- **Found by** an independent tester (a model), in the code. Reproduced with `init` and `peer`.
- **Symptom.** After a change of `model.init_from` in the peer's run.toml, the peer committed two steps on the ids of another tokenizer. `init` refuses that config.
- **Cause.** Only `init` compared the tokenizers, and it does not record which base it has checked.
- **Fix.** A founder's first start compares the base with the prepared corpora again. A tokenizer that cannot be loaded is skipped, so an offline lab needs no further file.
  Joiners, forks, wiped peers and meshes of earlier releases are exempt, since their run may have begun.
- **Rejected.** `check_sources` at every start without steps. It needs the Hub's listing, can read the whole corpus, and would refuse a member of a run that has begun.
- **Open.** A mesh whose founders joined by token, which counts them as joiners; words that only the new base has added; corpora that `prepare` did not write; an edit of `data.tokenizer`.
  The first two have an expected failure; the others are from the code. A record of the checked base in founders.toml would close them, but changes its format.
- **Cost.** A founder's first start loads the base's tokenizer and that of each prepared directory once more.
- **Test.** `test_base_edited_after_init_must_have_the_tokenizer_of_the_corpus`.
