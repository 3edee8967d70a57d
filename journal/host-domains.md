# What a host is

## Problem

One value, the host name with the namespaces, stood for three things: shared cores, shared memory and a
shared fault. Each was wrong somewhere.

| Set-up | Consequence |
|---|---|
| Cloned machines with one host name | Audits took them for one host, so a faulty one confirmed itself with `audit_fraction = 1` |
| Pods of one node | Audits took them for different hosts, with the same result |
| Machines restored from one snapshot (equal boot ids and namespace numbers too) | Workers were sent to Unix sockets of other machines |
| One-core Slurm jobs on one node | The pool took one job's affinity for the whole host's, and used half of the jobs |

## Options for the memory domain

None of these was timed: they differ in what they can get wrong.

| Option | Why it lost |
|---|---|
| More identifiers in the name (machine id, MAC address) | A snapshot copies all of them |
| A token file in `/dev/shm` | It is in the snapshot too, and somebody has to remove it |
| The pilot's id | Correct, but one-core jobs on one node would each hold their own weights |
| One fixed abstract socket, whose owner hands out a token | The domain splits whenever the owner's job ends |
| **Each process binds a random abstract socket, and a new worker tries those of the others** | Chosen. It proves what it claims, has no owner, and costs a few `connect` calls |

## Failure domains

Nothing that a process can read proves that two machines are independent, or that they are one. So the
two uses get different rules.

- **A check suspects widely.** It goes to another boot id if there is one, else to another memory domain.
  Two results confirm each other only if they differ in the widest unit in which the audit's workers differ.
- **An exclusion needs proof.** It covers a host name with its boot id, and only the CPU sets if a second
  memory domain has the same pair. Excluding the whole boot id would remove all healthy clones of a
  snapshot. The price: the other pods of a faulty node are excluded one by one, unless `BURSTMESH_HOST`
  names the node.
