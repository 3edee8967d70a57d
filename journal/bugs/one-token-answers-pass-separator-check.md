# Answers of one token passed the check of separators

- **Found by** an independent tester (a model). No regression, but a gap in [a fix](document-masking-divides-rendered-chats.md) of this round.
- **Symptom.** With `document_masking`, no such answer was a target.
- **Cause.** A record's last three positions were exempt, whatever they held.
- **Fix.** A separator counts if its record has other tokens than whitespace and separators on both sides of it.
- **Cost.** With all fixes together, `prepare` of rendered chats took [3.9 CPU-seconds, as before](../cost-of-correctness-fixes.md#prepare-by-kind-of-record).
- **Test.** `test_document_masking_does_not_divide_rendered_chats`.
