# `join` timed out while the inviter listed an amendment's source

- **Found by** an independent tester (a model), on real processes. A regression of 8881e9f6.
- **Symptom.** The base was edited after `invite`, and the server of an amendment's source did not answer. `join` failed after 185 s.
- **Cause.** The inviter's peer listed the added streams before it answered the guest.
- **Fix.** It skips them, records nothing as checked, and offers the run with `# unchecked-base`. `invite` and each founder's first start still compare them.
- **Cost.** A first start after an edit waits about 125 s for each source whose server does not answer, and the other founders begin only after the inviter.
  With two founders, `join` took 1 s and step 1 committed after 257 s. If only `data.tokenizer` was edited, a joining founder may also search the corpus once.
- **Rejected.** A shorter timeout at the first start, since it would skip the comparison for a large source on a working server.
- **Test.** `test_offer_defers_the_comparison_with_the_source_of_an_amendment`.
