# A base model with another tokenizer was accepted after an edit between `init` and the first start

- **Found by** an independent tester (a model), in the code. Reproduced with `init` and `peer`.
- **Symptom.** After a change of `model.init_from` in the peer's run.toml, the peer committed two steps on the ids of another tokenizer. `init` refuses that config.
- **Cause.** Only `init` compared the tokenizers, and it did not record which ones it had checked.
- **First fix.** A founder's first start compared the base with the prepared corpora. It missed founders that joined by token, words that only the new base has added,
  datatrove's corpora, an edit of `data.tokenizer`, and a `data/` that was created in advance.
- **Fix.** `init` and a founder's `join` write a hash of the configured tokenizers to `tokenizers.digest`. If it differs at the first start, the founder repeats all comparisons and the search for added words.
  The inviter does so before it offers the run, since `join` takes the offer as checked. A tokenizer that cannot be loaded is skipped, so an offline lab needs no further file.
  Joiners, forks, wiped peers and meshes of earlier releases are exempt, since their run may have begun. So is a founder that joined by token before this file existed.
- **Rejected.** `check_sources` at every start without steps. It needs the Hub's listing, can read the whole corpus, and would refuse a member of a run that has begun.
  A record in founders.toml would change that file's format.
- **Cost.** One new file, which earlier releases ignore. `init`, `invite`, `join` and a first start load local tokenizers once more. A base that has only moved keeps its hash.
  A Hub name that is replaced by a local copy does not, nor does a tokenizer that `join` cannot read. If the base has added words that the corpus's tokenizer lacks, that first start reads the prepared corpus once.
- **Tests.** tests/model/test_replaced_base.py, from `test_base_edited_after_init_must_have_the_tokenizer_of_the_corpus` on.
