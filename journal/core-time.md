# Accounting for the cores' time

## The problem

At the target size, over half of the held core time was not in useful attempts, and no output showed it. The
only cost figure was GB-seconds, and finding what ended a step took a trace of every lab.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Whose CPU time is an attempt's? | `AttemptReport.cpu_s`: it includes the transfers that run meanwhile, and is stale if the last sum overtakes the last report | The worker reports two totals: its runtime's threads, and all others. An increase goes to its latest attempt, also after that has ended |
| When is an attempt useful? | If it finished: a retry that computes only the missing chunks would make the first attempt worthless, and audits would count | For the share of its chunks that no later attempt had to compute, if the assignment was delivered |
| How do other labs learn it? | Figures for each step in heartbeats: every late or lost heartbeat needs a rule | Running totals, which each peer differences at its commits. A late heartbeat moves time to the next step |
| What ended a step? | Thresholds for "slow" and "late" | The largest of the last attempt's three delays against the median attempt: start, duration, and transfer afterwards |

A known error: if two labs both deliver the same shards, both count as useful. The loser is usually cancelled first.

## Check against the kernel

`burstmesh local`, 30m, 21 sequences, 2 peers with 4 workers each, pinned to 8 vCPUs of a loaded machine. About
150 s each, one run each, with single-threaded attempts. Core-seconds:

| | No faults: reported | Kernel | `standard`: reported | Kernel |
|---|---|---|---|---|
| Held; all ticks of those cores in `/proc/stat` | 1,217.2 | 1,215.3 | 1,213.7 | 1,212.8 |
| Useful, repeated and transfers; the workers' cgroups | 657.3 | 657.0 | 620.5 | 622.0 |
| Useful; compute threads' `schedstat` | 598.3 | 577.5 | 553.9 | |

`schedstat` covers only the workers that were alive at the end, which had 628.0 of the 657.0 seconds in the first
run. Scaled by that, it is 604.2, against 604.6 useful and repeated. Under `standard`, too few workers survived.

With threads and no faults, 120 s: held 973.4 against 974.0, and all CPU time 706.6 against 706.5. Useful time was 652.0;
all threads but the event threads had 662.8, which includes the transfers' job threads.
