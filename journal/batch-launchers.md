# Launchers for Slurm and HTCondor, and idle pools

## Problem

A person submitted a fixed number of pilots. They kept their cores through any stall, and all reached their time limit in the same second.

## Libraries

None was used. Each was judged from its wheel's source, and none was run.

| Library | Slurm | HTCondor | Finds its jobs after a restart | Other cost |
|---|---|---|---|---|
| dask-jobqueue 0.9.0 | Yes | Yes | No: it never reads the queue | Needs dask and distributed, and builds the command of a Dask worker |
| Parsl 2026.12.14, providers | Yes | Yes | No: the ids are in a dictionary | Runs the clients through a shell, and formats options into the script. 11 dependencies |
| PSI/J 0.9.11 | Yes | No | Lists the ids of all the user's jobs, without names | A second mechanism for HTCondor |

They replace only submit, list and cancel, which take about 150 lines for both systems. None has the policy for time limits.

## Where the jobs are recorded

| Option | Assessment |
|---|---|
| A `Launcher`, with one launch for each job | That interface ends with the peer's process, and counts single workers |
| A file of job ids | A kill between the submission and the write loses a job, and so does a timeout of `sbatch` |
| **The job's name** | The queue is the only record. The name has the owner, a hash of the settings and the size |

The name is also that of the job's credential, so the peer knows which jobs have ready workers without any new message.

## Time limits

25 jobs of 8 workers with a walltime of 2 hours, for 8 hours, against the simulated batch system of `tests/launch/test_job_fleet.py`. A job is ready 20 s after its start.
Each cell has the fewest ready workers of 200, and their mean as a share of 200.

| Policy | Free cluster | 5 to 10 minutes in the queue | No room for a 26th job |
|---|---|---|---|
| Replace a job that has ended | 0, 99.7% | 0, 93.4% | 0, 99.7% |
| Submit successors | 200, 100.1% | 152, 100.0% | 0, 99.7% |
| **Also stagger** | 200, 100.1% | 192, 100.1% | 192, 99.7% |

The overlap holds at most 0.4% more cores. The peer staggers by cancelling, not by requesting different limits: Slurm's limits are whole minutes, and
jobs with staggered limits can still end together if they start at different times. The schedule is a function of the remaining times, so a restart loses nothing.

## Idle pools

Plans give shards only to labs with workers, so an idle pool cannot wait for a shard. It follows the known causes of a stall, and otherwise retries after 2, 4 and 8 timeouts.
A lab that never gets shards thus holds its cores for a ninth of the time.

The rule of two workers for each recent shard cancelled queued launches, since a pool that is still small gets few shards. A step now lowers the demand only if the pool had the workers.

An independent test with two labs, steps of 30 s and a timeout of 3 s found three more cases:

| Case | Effect | Change |
|---|---|---|
| The gate for gross errors asks an idle pool for a repetition | Only the retry woke the pool. One step waited for 57 s, which is 19 timeouts | A required repetition counts as a shard |
| A step outlasts the timeout | A woken pool is released before the next step begins, so the lab rarely gets shards again | The timeout is at least three steps |
| A lab without recent shards gets a whole step, as when the others reach their `hours` | It computed that step with two workers, since the demand changed only between steps | The demand includes open steps |

## HTCondor in the tests

Debian 12 has no package, and conda-forge no daemons. `.ci/install-htcondor` unpacks Debian 13's, and points its programs at their own C library: 9 s and 158 MB.
A personal pool needs an ordinary user, so root runs it in a user namespace.
