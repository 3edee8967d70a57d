# The start of a peer with a remote corpus

## Problem

A start asked for the size of every file. With 40,000 files behind 50 ms that took minutes, and a wildcard needed the server's index, which
`join --corpus URL` often lacks. On the Hugging Face Hub, every sequence also cost one request of a quota of 3,000 in five minutes.

## Decision

Every read is compared with the manifest, so the sizes add no safety. They only report a wrong URL early, and a sample does that too. A start now
takes the locations from the patterns, a file list or the manifest's names, and checks 64 evenly spaced sizes. If one differs, it lists the files as before,
since names may differ between labs, and that listing has the precise errors.

| 40,000 files in a file list, loopback server with 50 ms | Start | Requests |
|---|---|---|
| c352daf4, one run | 142 s | 80,004 |
| With the sample, one run | 71 s | 40,068 |
| And with the provenance record using the open streams, two runs | 2.2 s, 2.0 s | 66 |

The wrong guess was that only the stream lists its files. The search for the run's tokenizer did so a second time.

The Hub's `/resolve/` only redirects to a signed URL, which is now kept until a request to it fails. On a mock, 1,280 sequences of one file took 19 such requests,
since the first reads are concurrent. A corpus with more files than the quota allows within a signature's lifetime still exhausts it.
A scan or `prepare` waits for the end of the window. A step does not, because other labs should take its shards meanwhile.

aiohttp's `trust_env` was not used for proxies: it ignores `all_proxy` and networks in `no_proxy`, fails without a scheme, and sends the login in `.netrc`.
