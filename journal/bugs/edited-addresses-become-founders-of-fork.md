# Edited addresses became the founders' addresses of a fork

- **Found by** an independent tester (a model).
- **Symptom.** After `fork --members` with each lab's own members.toml, equal `members` commands had different digests, and an approved one
  replaced the other labs' edits.
- **Cause.** founders.toml got the file's addresses, which the digest of a change covers and the handshake does not.
- **Fix.** If several members are kept, an address that equals the lab's local edit goes only into members.toml, and `fork` says so. A
  founders.toml is taken as it is. Always using the committed address was rejected: new labs must learn a moved member's address. Comparing
  addresses in the handshake would stop existing forks.
- **Failed attempt.** A lab that forked with another lab's founders.toml then lost the edits. It now keeps its own in members.toml.
- **Cost.** A new lab gets an edited address only with `init --members`.
  Labs that share one file now disagree if it has an address that only some of them have edited. No lab can tell that file from
  its own copy, so `fork` advises passing its founders.toml on.
- **Tests.** `test_edited_address_stays_local_in_a_fork`.
- **Open:** `test_labs_that_share_an_edited_address_agree` is expected to fail. Two further designs failed on paper. Always taking the committed
  addresses splits labs whose logs end on different sides of a change of address. Ignoring the addresses of unchanged members when approvals are
  compared commits one lab's list, whose addresses then replace the others' edits.
  A third, also on paper: the addresses at the fork's step avoid that split, but then `founders.toml` gives no new lab a moved member's address.
