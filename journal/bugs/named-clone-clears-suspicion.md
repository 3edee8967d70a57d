# The confirmation of a named clone cleared the suspect machine

- **Found by** an independent reviewer (a model).
- **Cause.** A confirmation deleted every suspicion of its failure domain, and a clone has the suspect's boot id.
- **Fix.** It deletes only the suspicions of exactly that host. `status` omits the others while all connected machines of their domain are confirmed.
- **Cost.** A host that has got a name needs one audit after each start of the peer, until `readmit` removes its old identity.
- **Test.** `test_the_confirmation_of_a_named_clone_leaves_the_unnamed_machine_suspect`.
