"""The process of a peer's verifier. It is a worker with its own name in `ps`."""

from burstmesh.worker.__main__ import main

if __name__ == "__main__":
    main()
