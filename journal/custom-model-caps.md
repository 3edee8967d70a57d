# Memory caps and plans of custom models

**Problem.** Under an rlimit, a worker polled `/proc` every 0.1 s for child processes, tmpfs files and sockets, and
[still missed some](bugs/rlimit-cap-misses-memory-outside-the-process.md). The plan estimated a stage from its saved tensors, and so
[missed `torch.cond`](bugs/plan-omits-cond-branches.md): every worker exceeded an accepted cap.

**Caps.** Only a cgroup counts arbitrary code's memory, so custom models need one, and the polling is deleted. Slurm and Kubernetes often forbid
creating a group, so an enclosing limit within the cap is accepted for one worker. Sandboxes that hide their cgroup lose custom models.

**Plans** use the peak of PyTorch's allocator in a forward and a backward pass of each distinct stage, times 1.5.

| Way to measure | Result |
|---|---|
| The default profiler | 6,291,977 bytes for a `cond` whose branch has three tensors of 2 MiB. It prints two lines to standard error for each use |
| The legacy profiler | Chosen: silent, and local to its thread. It is deprecated, so a later PyTorch may force the default one |
| Peak resident memory | It would count every library, but [it varies](bugs/plan-omits-memory-outside-pytorch.md), so the cap that one start advises could be refused by the next |
| `tracemalloc` | Added, for NumPy and Python |

With 2 layers of width 768 and 512 positions, three steps at the smallest accepted cap, one run each:

| Model | Smallest cap, estimated | Smallest cap, measured | The cgroup's peak |
|---|---|---|---|
| `examples/custom_model`, 16,000 tokens | 962 MiB | 795 MiB | 698 MiB |
| Attention and 8 experts, 2,000 tokens | 880 MiB | 710 MiB | 549 MiB |

**After a memory kill** the pool takes a smaller plan. The first idea was a smaller plan for that worker alone. But task sizes and weight
relays follow one plan for the whole pool, so all workers are replaced. After the smallest plan, only the peer's own workers can end the peer, and only
before its first result: one faulty pilot must not cost the mesh a vote.
