# The TLS transport

## Problem

Every byte of weights and gradients crosses TLS in Python. At the target a peer moves about 3.7 GB a
step, and a worker's event thread shares one core and the GIL with its compute thread. One machine
must also hold 3,200 workers with tens of links each.

All figures are CPU seconds per GB (user + system) for 1 MiB payloads between two processes on
loopback, in three runs. Python 3.11, OpenSSL 3.0.19, a virtual machine on AMD Zen 5. Other work
kept the machine at a load of 13 to 110 on 32 threads, so differences under 25% are noise.

## How to drive TLS

**Superseded** by memory BIOs: see [below](#a-record-layer-of-our-own-built-and-removed).

| Option | Sender | Receiver | GB/s |
|---|---|---|---|
| Plain TCP, blocking (the floor for the kernel) | 0.32-0.37 | 0.16-0.22 | 2.5-3.0 |
| Blocking `SSLSocket`, as a thread would use it | 1.08-1.31 | 0.83-0.98 | 0.73-0.90 |
| `SSLObject` with memory BIOs and 256 KiB system calls | 1.13-1.26 | 0.93-1.11 | 0.72-0.83 |
| uvloop's TLS with `BufferedProtocol` | 1.24-1.29 | 1.15-1.19 | 0.56-0.66 |
| **Non-blocking `SSLSocket` on the loop**, with framing | 1.13-1.26 | 1.15-1.35 | 0.61-0.75 |

I expected large system calls to win clearly, because OpenSSL makes one `write` and two `read` calls
for each 16 KiB record (`strace` counted 3.0 a record). The memory BIO's two extra copies cancel that.
All four are within noise of each other, so the choice fell on other grounds. A non-blocking socket
needs no thread and no buffer for each connection, and it takes a payload only when the kernel has room,
so `queued_bytes` is true and control messages can overtake. uvloop's transport encrypts a whole payload
into its own buffer at once.

`perf` on the chosen design: 42% kernel, 38% libcrypto, 18% Python and copying. AES-256-GCM ran at 2.1
to 3.2 GB/s in `openssl speed`. With plain TCP that makes a floor of about 0.7 (sender) and 0.5
(receiver), so the design is within a factor of 1.7 to 2.5 of it.

## What else was tried

| Change, by itself | Result | Kept |
|---|---|---|
| Reusing the heap (`mallopt`), with 200 payloads held at a time | Receiver 2.09-2.26 to 1.08-1.38 | In workers |
| The same on a real peer (30m, 2 peers of 3 workers) | Page faults a step 900-5,500 to 7; CPU a step 470-680 ms against 550-720 | No |
| `TCP_CORK` around each payload | Sender 0.70-1.09 to 1.21-1.31; receiver 1.08-1.38 to 1.28-1.30 | No |
| `TCP_NOTSENT_LOWAT` of 4 MB instead of 256 KiB | Sender 1.11-1.30 to 0.97-1.33 | No; short queues cost nothing measurable |
| AES-128-GCM | 2.7 and 3.5 GB/s in two runs; no clear gain. Python cannot select TLS 1.3 ciphers | No |
| ChaCha20-Poly1305 | 3.3 GB/s | No |
| Kernel TLS | Not measured: this kernel lacks `CONFIG_TLS` | No |

Page faults on fresh buffers were the surprise: in this virtual machine they cost as much as
decrypting. The microbenchmark overstated them for peers, whose heap glibc already reuses.

The GIL matters more than any of these if the other thread runs Python. Against a thread that spent
about half its time in bytecode, throughput fell from 0.7 to 0.24 GB/s (plain TCP: 1.3), because
`read` returns after every record and must take the GIL again. Writes release it once for 256 KiB.
The native engine holds the GIL only between kernels, so this is a worst case.

What remains is outside the standard library. The OpenSSL inside the `cryptography` wheel encrypted
6.1 GB/s on the same machine, so a newer system library should help with no change here. A C loop over
records would need the `SSL` pointer from a private CPython structure, or a second implementation of
the record layer. It could remove at most the 18% and part of the kernel's share. I judged that not
worth the risk in the one component that guards the port.

## A record layer of our own, built and removed

**Superseded in part:** a peer sends 512 KiB at a time ([peer-event-thread.md](peer-event-thread.md)).

One was built later all the same (`net/records.py`, last in commit 5307996). It took the traffic
secrets from OpenSSL's key log and used `cryptography`'s AES-GCM. It was faster, but it put
hand-written cryptographic code in the component that guards the port, and once most bytes move
between processes of one host, its gain applies to few of them.

CPU seconds per GB, both ends together, for payloads of 0.3 to 1 MB between two processes on three
cores, with freed memory retained (see below). The machine's load was 10 to 15 on 32 threads. The
variants ran alternately, in three batches.

| Option | Each run | Kept |
|---|---|---|
| Our record layer | 1.08, 1.19, 1.22, 1.32, 1.36 | No |
| Non-blocking `SSLSocket` | 2.36, 2.52 | No |
| The same, with `TCP_CORK` around each batch | 2.37, 2.38 | No |
| uvloop's TLS with `BufferedProtocol`, without framing, into one reused buffer | 1.70, 2.10, 2.13 | No |
| `SSLObject` on memory BIOs, system calls of 64 KiB | 2.16, 2.47 | No |
| **The same, 128 KiB** | 1.90, 1.91, 1.91, 1.97, 2.16, 2.16, 2.16, 2.35 | Yes |
| The same, 256 KiB | 2.01, 2.12 | No |

So the removal costs about 0.8 CPU seconds for each GB under TLS, or 1.7 times as much as before.
uvloop and 256 KiB are within the noise of the choice. uvloop would not share its code with the links
below, and a memory BIO never shrinks, so the smaller batch halves what a busy connection retains.

## Links within a host

A Unix socket needs no encryption, but the other end must still be of this pool. A shared secret in the
address would need a second handshake, and would not say which worker it is. So these links perform the
TLS handshake, and drop TLS after the `Welcome`: identities, expiry and revocation are the same code.
`SO_PEERCRED` keeps another user from relaying that handshake through a name that a dead process left.

A payload is copied twice, into the kernel and out of it. Both ends together took 0.25, 0.29 and 0.34
CPU seconds per GB (3.5 to 7.6 GB/s), and 0.30 to 0.39 in the other batches. `net.core.wmem_max` was
4 MiB; the default of 208 KiB limits the buffer, and was not measured.

## Page faults

The receiver above holds four payloads, then frees them. glibc returned that memory to the kernel each
time, so nearly every page of every payload was faulted in and zeroed again.

| Change, by itself | Faults per GB | Both ends, Unix socket | Both ends, TLS |
|---|---|---|---|
| glibc's defaults | 227,000 | 0.96-1.29 | 3.21-4.35 |
| **`mallopt`: no trimming, no mapping below 32 MiB** | 500-1,100 | 0.36-0.39 | 1.91-2.35 |
| Holding 200 payloads: defaults | 244,000 | 0.96-1.28 | |
| Holding 200 payloads: `mallopt` | 16,900, the first 200 | 0.29-0.83 | |

`run_process` now sets this for every process, not only for workers. A peer's resident memory then stays
near its peak. A pool of payload buffers was not built: nothing else could reuse its memory, and under a
cap that counts. Allocating with `numpy.empty` instead of a zeroed `bytearray` gains little by itself
(0.25-0.34 against 0.27-0.30), but a payload that is announced and never sent takes no memory.

## Revocation

**Superseded in part:** serial numbers and the generation are those of [secrets-and-listings.md](secrets-and-listings.md).

Workers authenticate each other, so a list that only the peer knows would leave the weights readable
from any worker's port. The peer sends its list in a frame of the transport, first on each link and at
each change, so no protocol above has to know. A lost credential has no known digest, so certificates
also carry a generation, and `--revoke-all` raises it. An issue time would have done the same, but a
clock that steps back would then revoke new credentials.

## Descriptors

1,024 unfinished handshakes were allowed whatever `RLIMIT_NOFILE` was, and the metrics port had no
limit, so idle connections made the next `open` of a file fail. Each kind of inbound connection now has
a share of the limit. The oldest idle connection is closed rather than the newest refused, or idle
connections would lock members and `/health` out until they time out.

## Cost of a link

| Measure | Value |
|---|---|
| Handshake, both ends together | 6.4-9.7 ms with P-256; 6.1-9.1 ms with Ed25519 |
| Memory for each end of an idle stream | 32 KiB (Ed25519: 29) |
| A small message, both ends together | 35 us |
| Issuing a worker token | 0.1-0.2 ms |

Four fifths of a handshake is inside OpenSSL. Ed25519's gain was too small to matter. Workers never
import `cryptography`: the peer makes their keys, and `ssl` loads them from a memory file.

## Authentication without a verify callback

Python offers no hook into certificate verification, and before 3.13 no access to the verified chain.
A member's certificate must be a CA to sign its workers, so one trust store of all members would accept
every lab's workers. Comparing issuer names would rest on names being unique. Instead the TLS server
name selects one of two contexts. The one for workers trusts only the pool's own certificate. In the one
for members, the presented certificate must equal a pinned one byte for byte.

## Dead links

Each stream is checked by itself, since a middlebox can drop one idle stream of five. Silence is counted
in timer ticks instead of seconds, so a process that resumes after SIGSTOP does not blame its remotes.
Pausing a link's receiver was built and then removed: the pool bounds senders by credit and the mesh by
its window of steps, so nothing called it.
