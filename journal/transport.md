# The TLS transport

## Problem

Every byte of weights and gradients crosses TLS in Python. At the target a peer moves about 3.7 GB a
step, and a worker's event thread shares one core and the GIL with its compute thread. One machine
must also hold 3,200 workers with tens of links each.

All figures are CPU seconds per GB (user + system) for 1 MiB payloads between two processes on
loopback, in three runs. Python 3.11, OpenSSL 3.0.19, a virtual machine on AMD Zen 5. Other work
kept the machine at a load of 13 to 110 on 32 threads, so differences under 25% are noise.

## How to drive TLS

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
