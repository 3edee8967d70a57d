# The only term of a sparse chunk set its own limit

- **Found by** a tester (a model) in the code, and then shown in the pool simulator.
- **Symptom.** One flipped bit in a chunk that is otherwise 0, as unused embedding rows are, passed the test for outliers at any size.
- **Cause.** Medians skip zeros, so that term was its chunk's median, and no earlier one bounded it. The limit on the whole norm came from the chunks' medians.
- **Fix.** A chunk without an earlier median adds nothing to that limit if others have one. The tasks' median whole norm bounds it too, which covers a first step.
- **Test.** `test_the_only_term_of_an_unused_chunk_does_not_set_its_own_limit`.
