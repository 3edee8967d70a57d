# One writer of decisions

## Problem

Commands wrote three TOML files, `revocations.json` and `hosts.json`, and the peer polled or ignored them. Two writers
needed two more lock files, and `readmit` needed a stopped peer. A file that became corrupt between the command and the poll lost a
withdrawal, and [the earlier approval counted](bugs/corrupt-own-approval-file.md).

Now whoever holds the directory's lock is the only writer. A request's one handler runs against a store: the running peer's
memory and disk queue, or the files of a stopped one.

## Options

| Question | Option | Outcome |
|---|---|---|
| Socket | Requests on `status.sock` | Its clients send nothing and read to the end, so the peer could not tell them from a slow command |
| | **A second socket** | Chosen. The status also stays readable for users who may not decide |
| Store | Only `approvals.json`, fetched again if corrupt | The first plan, and wrong: no member has a withdrawal that was made with the peer stopped, so the fetch returns its approval |
| | Withdraw everything after a corruption | One bad block could revive a revoked extension |
| | **A second copy of the lab's own entries** | Chosen. It costs one more small write. If both are corrupt, the start is refused |
| Retries | A stored table of request ids | Not needed. The command chooses an approval's sequence, which identifies it, and the other requests can be applied twice. A repeated `readmit` says that the host is not listed |
| Paused peer | Send at once | The peer could apply a request after its command had reported a failure |
| | **The peer speaks first** | Chosen |

## Costs

- Decisions need the peer's host, and its user or root, while it runs. They wait for a peer that is starting or paused.
- A command can hold the lock while a peer starts, so a starting peer waits up to 15 s for a holder without a socket.
- The peer still reloads `revocations.json` every second, since operators copy a parent's into a running fork.
