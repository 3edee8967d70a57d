# A new user's trial of the cooperative guide

The test: follow `docs/cooperative.md` without reading the source, from `pip install` in a fresh
virtual environment (53 s, 525 MB, no PyTorch), and make the mistakes that an operator would make.
A model that had written none of the code acted as the user.

## The run

Three labs on one machine, with their own directories, keys and corpus paths, and 2 workers each at
1 GB, on commit 435aac9. The corpus is the `.rst.gz` files of Debian's `linux-doc-6.1`: 8.37M training
and 86k held-out tokens, prepared in 9 s. The model is `openai-community/gpt2`, with 36 steps of 6
sequences of 1,024 tokens, a peak learning rate of 5e-5, and 12 held-out sequences.

| Weights entering step | 1 | 12 | 24 | 36 |
|---|---|---|---|---|
| Held-out loss | 2.679 | 2.220 | 2.153 | 2.140 |

- Before step 1, one lab started with another learning rate, and then with a corpus of other content.
  It was refused with the key's name, and then exited with the file's name.
- After step 11 that lab was killed and lost its directory and key. Its replacement, at a new
  address, was committed with step 15 and was voting by step 18.
- After step 27 another lab got Ctrl-C and lost `data/`. It was current again at step 30.
- `verify --recompute 33` found all three labs equal to a `reference` run at every step.
- transformers gives the export a held-out loss of 2.138, and generates from it: "The kernel is now
  able to read and write to the file system, ...".

transformers gives the original model 2.696, not 2.679, which looked like a bug. With its weights
rounded to bf16, as `precision = "mixed"` does, it gives 2.677.

Steps without an evaluation took 5.4 s at best, 15.8 s in the median and 89 s at worst; the whole
run took 14 minutes. The 32 cores were shared with other work, at a load average of about 100 to
160, so these are not benchmark figures. `plan` predicts 5.0 s for these pools with 20 Gbit/s links.
Each peer's `data/` ended at 5.2 GB.

## What was wrong or awkward

| Observation | Change |
|---|---|
| `init` writes one lab's absolute corpus paths into everyone's `run.toml`. The others got `no file matches` with a path that they had never typed | The message names the keys and the file to edit |
| For that reason the documented commands of a joining lab failed. They work only where labs share a file system, as in the tests | The guide has the missing step, and `init` names it. The guide also compares corpus digests, because the others refuse a newcomer's certificate before they compare its corpus |
| For the same reason only the first lab could run `batch` and `reference` | They take a `PEER_DIR`, as does `plan` |
| Two labs approved `replace curie`, one without `--address`. Both printed the same text, and nothing committed | Approvals and `members list` show the address and the certificate's digest. `keygen` prints the digest too |
| After `data/` was deleted, `members list` showed the founders, lost key included, as the members. An approval would have been void | It is an error while the log ends before the change that `members.toml` records |
| `init` wrote every default into `peer.toml`, with an empty `[data]`. Appending the guide's tables would be invalid TOML, and tuning defaults were pinned for good | Only values that differ from the defaults are written |
| The parent of a peer's directory gave six different messages, such as `certificate.pem: No such file` and `no timeline of step 1` | One check, which suggests the right directory |
| `listen` without a port failed after the model had loaded, and named neither file nor key | It is checked with the rest of `peer.toml` |
| `init` told the user to put a key into the shared directory, against the guide | It says to send the files to the lab |
| Ctrl-C printed nothing | The peer logs its last step |
| `members withdraw` without an approval, `members add` of a member (`curie and curie have the same name`), and `export` onto a file gave low-level errors | Each has its own message |

Misspelled keys, a wrong name, a cap that is too small, a second start of a peer, an `--until-step`
past the end and commands on a stopped peer already gave clear messages.

## The source of a custom model

The fingerprint held the factory's name and the initial weights. Two modules that differ in a layer
without parameters, such as ReLU against Tanh, have both in common. Such labs would have added up
gradients of different models and agreed on every checksum.

| Option | Result |
|---|---|
| Hash the bytecode | Not built: it differs between Python versions |
| Hash a probe's outputs | Not built: PyTorch's bits differ between CPU types |
| Hash every imported module | Not built: labs would need identical library versions |
| Hash the source text of the named module, and of the one that defines the function | Chosen. It ignores paths and line ends |

The peer sends the digest in its setup message, and a worker with other source exits before it is
ready. The costs: a changed comment makes another run, and other modules of the user are not covered.

## Not changed

- Without any injected fault, the pools replaced at least 58 healthy workers as slow, 38 of them in
  one lab. On a contended host the replacement is no faster, and has to fetch 250 MB of weights. How
  much of the step time this cost was not measured. Small pools have since stopped replacing
  workers: see [stragglers-and-resumption.md](stragglers-and-resumption.md).
- `reference --dir` accepts a directory that holds a `local` mesh, and the reverse. Neither
  overwrites the other's files.
- Sizes in messages are binary, so a cap of `200MB` is reported as `190MiB`.
