# A parameter without elements ended in a traceback

- **Found by** an independent tester (a model).
- **Symptom:** a custom model with `nn.Parameter(torch.empty(0))` ended every command with `ZeroDivisionError`.
- **Cause:** the layout divides by a tensor's rows and columns.
- **Fix:** such a parameter is refused by name, with the advice to make it a buffer. No such model could start before.
- **Cost:** none.
- **Test:** `test_empty_parameter_is_refused_by_name`.
