# A factory that caches a module ended the first start with a traceback

- **Found by** an independent tester (a model). 4aa466f6 has it too.
- **Symptom.** With `functools.cache` on a function that creates an `nn.Embedding`, `reference` raised `NotImplementedError`.
- **Cause.** The first call has its parameters on the meta device, and the cache kept them. They have no storage to copy.
- **Fix.** A parameter on the meta device in a call with storage is refused, with its name.
- **Cost.** One pass over the list of parameters.
- **Test.** `test_module_that_the_factory_caches_is_refused`.
