# On-demand workers for a month

## Problem

A pilot saves its renewals beside its credential file. A pod's secret is read-only, a grid job gets a copy, and a function
had the credential in a variable, so new workers of all three failed after 96 hours. Nothing invoked a function again
after its timeout, and the full installation exceeded Lambda's 250 MB.

## Credentials

Only the last option was built.

| Option | Assessment |
|---|---|
| A lifetime of a year | A leaked copy stays valid long after the run |
| A timer that runs `burstmesh credential` daily | A second service that outlives the run. Each new key replaces every running worker, and the replaced file is needed to revoke the old one |
| Workers write their renewals back | Each worker needs write access to the secret, and an empty pool renews nothing |
| The peer rewrites the file | It could undo an operator's concurrent replacement |
| **The peer saves `FILE.renewal` and runs a publish command** | Reuses the pilots' code. The key stays the same, so no worker restarts and one revocation covers every copy |

The peer checks that it has signed the certificate that it renews. Otherwise write access to the file would get any key certified.
It does not renew an expired one, so an outage longer than the lifetime needs an operator, as it does for pilots.

With a lifetime of 36 s and no pilot, a job that started after 42 s exited with status 2 from the original file, and trained
from the published one.

## Lambda

| Option | Assessment |
|---|---|
| `kind = "command"` with `aws lambda invoke` | One client process for each worker on the peer's machine |
| Asynchronous invocation | Reports neither the end nor the error, and the service retries with a stale worker id |
| **Synchronous invocation, one thread each** | The response is the worker's exit, so the pool's relaunch, backoff and demand logic apply unchanged |

boto3's retries are off, and its read timeout is 930 s instead of 60 s. The handler ends at a random time in the last tenth of
its timeout, so that a pool is not replaced all at once; that gain was not measured. All of this ran against a local mock, not on AWS.

## Worker-only installation

Moving the peer's libraries into an extra would break `pip install burstmesh`, and a second distribution would double
the packaging. So `requirements-worker.txt` lists ten of the dependencies. With bytecode, the package has 170 MB, or 52 MB zipped
(Python 3.11, x86-64). `.ci/check-package` builds it and trains with it in an empty environment.

Wrong guess: that `--version` needs no more than `worker`. It imported every command, and so `tokenizers`. It now imports none.

## HTCondor

`max_retries` restarts at once, and treats status 0 as success, which a pilot also returns after SIGTERM. The example uses
`--finished-status`, holds a job after any other exit, and releases it after 15 minutes. The limit of 500 releases stops jobs
whose peer is gone for good.
