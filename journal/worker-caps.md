# Launching workers under caps

## The problem

A worker must be under its cap from its first instruction, die with its peer, and leave nothing
behind even when the peer gets SIGKILL. Launching must not delay the peer's event loop, and a pool
of 200 replaces about four workers a step.

## A supervisor process

| Option | Verdict |
|---|---|
| The peer forks workers, with `PR_SET_PDEATHSIG` | Workers die, but nothing is left to remove their cgroups. Code between fork and exec would run in a copy of a multi-threaded process of several GB. Not built. |
| A wrapper process for each worker | 3,200 more interpreters, at the 24 MiB that the supervisor measures: 75 GiB. Not built. |
| A fork server with NumPy preloaded | The fastest start, but workers would share pages, so each cap would understate a real host's use. Not built. |
| **One supervisor for each launcher**, on a socket | End of file is the peer's death. It is single-threaded, so `fork` is safe, and the child joins its cgroup before exec. |

The supervisor calls `os.fork` and not `subprocess`, which waits for the exec: that wait would be
spent under the worker's quota. The same process runs launch commands, serves `burstmesh worker`,
and is where faults are injected, so there is one code path for all of them.

A wrong guess: at first SIGTERM made the supervisor SIGKILL its workers. Under a real Slurm,
`scancel` signals every process of the job, so preemption would have cut short the hand-off that
SIGTERM exists for. The job's log showed it ("the workers' supervisor process ended"). Now SIGTERM
is passed on with a grace of 3 s, and only end of file kills at once.

## Which rlimit

`RLIMIT_AS` bounds everything, but counts shared libraries and reserved address space: a native
worker with 44 MiB resident had 1.3 GiB of address space in `top`. The planner's figure would then
mean something else than under a cgroup. `RLIMIT_DATA` counts private writable mappings, which is
close to what a cgroup cannot reclaim. It misses shared anonymous mappings and socket buffers.

## Testing the cap

gVisor accepts `RLIMIT_DATA` and ignores it, and the log claimed a cap that did not exist. A process now
tries to exceed each mechanism at start-up, which takes about 60 ms. Under gVisor (runsc 20221219) that
selects `RLIMIT_AS`.

The obvious test of a cgroup is an OOM kill, but a batch system may count that against the whole job.
The probe instead writes twice its cap to pages marked `MADV_FREE`, and checks that the kernel discarded
half of them. It chose the cgroup 200 times out of 200 under v1. It has not been run under v2. A
supervisor that polls resident memory and kills was not built, since a worker can exceed the cap between
two polls.

## The environment

A list of names that look secret cannot be complete, so workers get a list of allowed ones. Launch
commands are filtered too, because `srun` copies its environment to other hosts. Further names come from
an environment variable and not from `peer.toml`, so that it serves `peer`, `local` and `worker` alike,
and reaches the pilot at the other end of `srun`.

## The CFS period

A throttled worker can neither relay nor answer. Measured with a spinning process that records its
own gaps, 8 s each, Linux with HZ=250 on a loaded machine. The wait is that of a message arriving
at a random moment.

| Quota | Period | CPU share | Mean wait | Longest gap |
|---|---|---|---|---|
| 1/8 | 100 ms (the kernel's default) | 0.127 | 38 ms | 91 ms |
| 1/8 | 50 ms | 0.126 | 19 ms | 47 ms |
| 1/8 | **20 ms** | 0.126 | 10 ms | 35 ms |
| 1/8 | 10 ms | 0.125 | 10 ms | 36 ms |
| 1/80 (a slowed worker) | 80 to 100 ms: the quota cannot be below 1 ms | 0.013 | 84 to 158 ms | 396 ms |

Below 20 ms nothing is gained, because a process overruns to the next 4 ms tick and repays that
debt. A first attempt timed echo requests, and showed 2 to 8 ms for every period at 1/8 and 1/10:
each request followed the previous reply, so it was in phase with the throttling.

Changing one quota under cgroup v1 takes 0.08 ms with 200 groups and 0.19 ms with 3,200. Redrawing
5% of 3,200 workers therefore costs about 60 ms a step, spread over 16 supervisors.

## Quotas with threads

A quota of one core for each worker forbids lending idle cores, so the quota moved to a parent group of all
workers. The aggregator's group is its sibling. The parent has no quota when the affinity already implies it.
Version 1 refuses a quota above an ancestor's, which a container may hide, so that error means "no quota of its own".

The duty cycle ran a slowed worker for a tenth of the wall time, which is a tenth of a core for each thread.
It is now a token bucket on the process's CPU clock. A hashing process got 0.100 cores with one thread and with
four (4 s each, loaded machine). The cost is a longer stop: a slice of 5 ms on eight threads takes 0.4 s to repay.
An idle worker is no longer stopped at all, as under a cgroup.

Step 1 had almost no stragglers, since they were drawn among the ready workers when a step began. A worker that
becomes ready during a step is now drawn then.

## cgroup v2

A v2 group cannot hold both processes and children with controllers. burstmesh moves itself into a
leaf if it is alone in its group, and never moves anybody else's process. The development machine
has v1 only, so the launcher's six cgroup tests were run in QEMU on Debian's Linux 6.1 with v2, as
uid 1000 in a delegated group. They passed, with a real OOM kill in the kernel's log. In a group
that was not delegated, the same user got the rlimit and the reason. That run was by hand.

## Credentials of pilot jobs

**Superseded** by the renewal of [unattended-pilots.md](unattended-pilots.md#renewal).

Renewal over the worker's link would let a stolen credential renew itself for ever, which defeats
the expiry. So the operator replaces a file, and the pilot rolls its workers. An expired credential
first showed as either "certificate expired" or "EOF occurred in violation of protocol", depending
on whether the TLS alert beat the close; a test caught the second. The pilot now reads the expiry
itself.
