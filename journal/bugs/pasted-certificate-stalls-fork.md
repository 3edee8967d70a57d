# A new lab never voted if its pasted certificate lacked the final newline

- **Found by** an independent tester (a model).
- **Symptom.** `fork --members`, `init` and the handshake accepted it, but the lab stayed an observer, and the fork never started.
- **Cause.** `Membership.is_member` compared the PEM texts exactly.
- **Fix.** It ignores white space like the other comparisons, and `fork --members` stores the canonical text.
- **Cost.** None.
- **Test.** `test_pasted_certificate_needs_no_final_newline`.
