# The first start of a custom model with one large parameter exceeded the accepted budget

- **Found by** an independent tester (a model).
- **Symptom.** With an embedding of 160,000 x 1,024 and little else, the peer accepted a budget of 3,732 MiB and peaked at 4,042 MiB.
- **Cause.** The estimate had no term for the temporary arrays with which the check perturbs and compares one parameter. That is from reading the code, not from a profile.
- **Fix.** It includes one array of the largest parameter's size.
- **Cost.** The smallest budget grows by that much: to 4,357 MiB for that model.
- **Test.** `test_one_large_parameter_needs_more_than_four_of_the_same_total_size`.
