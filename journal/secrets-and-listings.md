# Secrets, revocations and listings

Each fault below was reproduced against mocks on loopback. No option was timed.

| Problem | Chosen | Rejected, and why |
|---|---|---|
| fsspec 2027.1 retries HTTP reads by itself. It logs the error with the request's headers, and sleeps for `Retry-After` inside our timeout | `retries=0`, and that version as the minimum | A log filter would have left the hidden waits |
| fsspec applies the settings of `https` to every instance of its HTTP backend, ours for the Hub included | A subclass with no protocol. Settings can also name one server | Refusing secrets under plain `https` would break configurations that followed the docs |
| aiohttp's `trust_env` reads `.netrc` with the proxy settings, and refuses a login beside a token | A middleware that sets the header for the Hub's origin and removes it elsewhere | Without `trust_env` we would select proxies ourselves, also after redirects |
| huggingface-hub 0.x lists files through `requests`, which replaces the token with the login in `.netrc`. Only `check-package oldest` showed it | An `auth` on its session that changes nothing | A minimum of 1.0 would exclude transformers 4, on which stored runs of the torch engine may depend |
| The same happened to the files of `init_from`, and `requests` reads `.netrc` again after every redirect | `config/hub_client.py` configures the session before every request to the Hub, and replaces its `rebuild_auth` | `NETRC=/dev/null` would change the environment of a program that uses the Python API |
| httpcore2 2.19.0 passes its timeout to `epoll`, which overflows at 25 days. Mirrors of the Hub advise an `HF_HUB_ETAG_TIMEOUT` of 47 years | That module limits it to a day | Excluding the release, as at first, made httpcore2 a direct dependency and left the next release open |
| fsspec's glob omits a directory whose listing fails, and so does Python's | `on_error="raise"`; for local paths, 50 lines that are tested against `glob.glob` | Listing twice and comparing passes if both listings fail |
| An ECDSA signature has a second form, with another fingerprint | A signed serial number. For certificates without one, both fingerprints are checked | The serial number alone: stored revocations hold only a fingerprint |
| A generation counter from a backup is below those issued since | The generation is random, and must be equal | The time of `--revoke-all`, as at first, [fails with a wrong clock](bugs/revoke-all-depends-on-the-clock.md) |
| `srun` copies its whole environment, and other clients need more of it | A longer list of names, without those whose name or value shows a secret | `SLURM_EXPORT_ENV` serves one batch system only |
