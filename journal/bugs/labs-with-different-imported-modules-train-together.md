# Labs whose imported modules differed trained together

- **Found by** an independent tester (a model), from a documented limit.
- **Symptom.** One lab's `blocks.py` had relu and the other's tanh. They agreed on all 150 checksums,
  which equaled the reference of neither.
- **Cause.** The fingerprint covered only the factory's module.
- **Fix.** From numerics version 4, it has a digest for each package that the factory's import statements or
  the stages' classes reach, and one of the parameters' names and shapes. Workers compare them too.
- **Failed attempts**, shown by an independent tester (a model). A package's dependencies were covered only outside
  `site-packages`, so a checkout and an installation of equal code refused each other. Now only those of a
  package from an index are omitted. An installed helper that the factory imported inside a function was not
  covered; now the imports of the functions that the model may call are.
- **Later finds**, by independent testers (models). A helper's conditional imports were covered only outside
  `site-packages`; now a package that was installed from a directory, a file or a repository counts as its checkout.
  Following all its imports took 26 s for transformers, so `TYPE_CHECKING` blocks count only for names that the factory's
  package uses, which takes 3 s. Modules that `importlib` loaded by a path or a computed name were not covered; now the
  global variables of the factory's module and of the stages' classes lead to them.
- **Still open.** A helper from a package index cannot be told from a third-party library, so it and its checkout can
  refuse each other. Covering libraries like checkouts would make labs agree on versions of tqdm and on optional
  dependencies, and the reverse would let labs with different code train together. Commit ce3ffbc accepts such labs, since it
  compares no helper. No single digest can serve both: a helper and an optional library can have equal files and imports.
  Two ways to compare them in the handshake were tried on a helper with a conditional submodule and an optional library. Comparing only the packages that both sides
  cover fails, since the helper's own digest differs. Hashing the index installation like a checkout gives the helper's digest, but adds the library's. So a process would have to search the
  subsets of its packages for one that gives the run's fingerprint, which a joining lab does not have yet.
  A module that only a local
  variable holds after `importlib` has loaded it is not covered.
- **Rejected.** The content of `sys.modules` differs between a peer and a worker. A digest of the model's
  outputs differs between CPU types.
- **Cost.** A run cannot resume after an upgrade of a library that its model imports, except PyTorch, NumPy
  and safetensors. A model that imports transformers adds 2 s to each worker's start. Data files and
  compiled extensions are not covered.
- **Tests.** `test_imported_module_is_compared_by_resumption_and_export`, `test_worker_with_other_source_exits`,
  `test_optional_libraries_and_unused_modules_are_outside_the_digest`,
  `test_library_that_a_called_function_imports_is_covered`, `test_checkout_and_its_installation_have_equal_digests`,
  `test_module_that_no_import_statement_names_is_covered`, `test_conditionally_imported_helpers_are_covered_wherever_they_are`
  (its second case is expected to fail).
