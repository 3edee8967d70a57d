"""Who talks to whom: direct workers, each host's aggregator, and addresses."""

from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable

from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.reachability import Reachability
from burstmesh.pool.scheduling.estimates import Estimator
from burstmesh.pool.sources import Node, Task
from burstmesh.pool.weights.bases import HostBases

MAX_DIRECT_WORKERS = 16
"""Up to this many workers on the peer's own host gain nothing from reducers."""
_MAX_HOST_LOSSES = 2


class Topology:
    """Belongs to one open step at a time, and gives roles only to that step's members."""

    def __init__(
        self,
        context: PoolContext,
        estimator: Estimator,
        reachability: Reachability,
        peer_beacon: str,
        is_trusted: Callable[[Worker], bool],
    ) -> None:
        self.servers: dict[Worker, None] = {}
        """The workers that may relay, reduce and hold checkpoints."""
        self.aggregators: dict[str, Worker] = {}
        """For each memory domain with several workers, the one that adds their sums."""
        self.owners: dict[str, Worker] = {}
        """Likewise, the one that fetches all weights: a weight cache, or else the aggregator."""
        self.caches: dict[str, list[Worker | None]] = {}
        """For each memory domain with weight caches, that of each stripe if it responds."""
        self._fit_workers: dict[Worker, None] = {}
        """`servers`, and the weight caches that may relay."""
        self._has_short_lived_hosts = False
        self._peer_domain = peer_beacon
        self._is_trusted = is_trusted
        self._untrusted_workers: set[Worker] = set()
        self.reachability = reachability
        self._context = context
        self._estimator = estimator
        self._domains: dict[str, list[Worker]] = {}
        self._members: set[Worker] = set()
        self._bypassing: Collection[Worker] = ()
        self.dedicated_aggregators: list[Worker] = []
        self._workers: Collection[Worker] = ()
        self._former_owners: set[Worker] = set()
        """The workers that have had the role in this generation."""
        self._proven_relays: set[Worker] = set()
        """The workers that began this generation with weights, and have been prompt since."""

    def update_workers(
        self,
        workers: Collection[Worker],
        step_members: Collection[Worker],
        bypassing: Collection[Worker],
    ) -> None:
        """`bypassing` are the workers that must not depend on other workers."""
        self._workers, self._members, self._bypassing = workers, set(step_members), bypassing
        self._domains = {}
        for worker in workers:
            self._domains.setdefault(worker.memory_domain, []).append(worker)
        self._untrusted_workers = {worker for worker in workers if not self._is_trusted(worker)}
        others = [worker for worker in step_members if not worker.registration.cached_stripe]
        self.dedicated_aggregators = [w for w in others if w.registration.is_aggregator]
        can_serve = self._estimator.can_serve
        self._fit_workers = {
            w: None for w in step_members if can_serve(w) and not self.is_direct(w)
        }
        self.servers = {worker: None for worker in others if worker in self._fit_workers}
        self._update_caches(step_members)
        candidates: defaultdict[str, list[Worker]] = defaultdict(list)
        for worker in self._fit_workers if self._context.plan.keeps_weights else self.servers:
            if len(self._domains[worker.memory_domain]) > 1 and worker.registration.local_address:
                candidates[worker.memory_domain].append(worker)
        previous_owners, previous_aggregators = self.owners, self.aggregators
        self.owners, self.aggregators = {}, {}
        for host, members in candidates.items():
            owner = None
            if fetchers := [w for w in members if not w.plan.only_verifies_weights]:
                owner = self.owners[host] = self._choose_owner(fetchers, previous_owners.get(host))
                self._former_owners.add(owner)
            if servers := [worker for worker in members if worker in self.servers]:
                self.aggregators[host] = max(
                    servers,
                    key=lambda w: (
                        w.plan.only_verifies_weights,
                        w is owner,
                        w is previous_aggregators.get(host),
                        w not in self._estimator.running,
                    ),
                )

    def _choose_owner(self, members: list[Worker], previous: Worker | None) -> Worker:
        current = self._find_successor(members) or self._find_replacement(members) or previous
        if current and current in members:
            return current
        # A new process may be unable to map the bases, and would then fetch whole weights.
        return max(
            members,
            key=lambda w: (
                self._count_reusable_chunks(w),
                w.registration.is_aggregator,
                w not in self._estimator.running,
            ),
        )

    def update_tasks(self, tasks: Iterable[Task]) -> None:
        domains = self._domains
        self._has_short_lived_hosts = self._context.plan.keeps_weights and any(
            len({w.memory_domain for w in task.lost_workers if not w.has_weights} - domains.keys())
            >= _MAX_HOST_LOSSES
            for task in tasks
            if len(task.lost_workers) >= _MAX_HOST_LOSSES
        )

    def is_on_demand(self, worker: Worker) -> bool:
        """Return whether the host of `worker` may die before it has all weights.

        It then fetches only what its most advanced task needs next, from the peer, and each task
        sends its sums there. Relays and reducers would wait for hosts at other stages.
        """
        return self._has_short_lived_hosts and not worker.has_weights

    def _update_caches(self, step_members: Iterable[Worker]) -> None:
        """Even a throttled cache is faster than a whole stripe from the peer for every shard."""
        self.caches = {}
        for worker in () if self._context.plan.keeps_weights else step_members:
            stripe = worker.registration.cached_stripe
            if stripe and not (self._estimator.is_silent(worker) or self.is_direct(worker)):
                caches = self.caches.setdefault(worker.memory_domain, [None] * stripe.count)
                if stripe.index < len(caches) == stripe.count:
                    caches[stripe.index] = caches[stripe.index] or worker

    def _find_replacement(self, members: list[Worker]) -> Worker | None:
        """A new aggregator process frees the worker in its role once it maps all of its chunks."""
        for worker in members:
            report = worker.report
            is_new = worker.registration.is_aggregator and worker not in self._former_owners
            is_current = is_new and report.generation == worker.generation
            if is_current and len(report.held_weights) == len(self._context.layout.chunks):
                return worker
        return None

    def _find_successor(self, members: list[Worker]) -> Worker | None:
        """Workers that were ready before their host's aggregator process return the role to it.

        It must hold most of their chunks, or else the host would fetch those again. Its report
        lags behind theirs, so it never lists all of them during a transfer.
        """
        if any(worker.has_weights for worker in members):
            return None
        count = max(map(self._count_reusable_chunks, members))
        dedicated = (worker for worker in members if worker.registration.is_aggregator)
        return next((w for w in dedicated if 2 * self._count_reusable_chunks(w) >= count), None)

    def _count_reusable_chunks(self, worker: Worker) -> int:
        """Return the number of weight chunks that `worker` would not have to fetch whole."""
        if worker.has_weights:
            return len(self._context.layout.chunks)
        return len(worker.report.held_weights) if self._context.plan.keeps_weights else 0

    def start_generation(self) -> None:
        self._former_owners.clear()
        self._proven_relays = {worker for worker in self._workers if worker.has_weights}
        # Return the role to the hosts' own aggregator processes, which have more memory.
        # One that was slow in the previous generation is fit again, and only the role measures it.
        can_serve = self._estimator.can_serve
        dedicated = (w for w in self._proven_relays if w.registration.is_aggregator)
        hosts = {w.memory_domain for w in dedicated if can_serve(w)}
        self.owners = {host: w for host, w in self.owners.items() if host not in hosts}

    def find_bases(self, generation: int) -> HostBases:
        return HostBases(self._context, generation, self._workers, self._estimator.can_serve)

    def list_workers(self, domain: str) -> list[Worker]:
        """Return the ready workers of a memory domain, in any step."""
        return self._domains.get(domain, [])

    def is_member(self, worker: Worker) -> bool:
        return worker in self._members

    def is_beside_peer(self, worker: Worker) -> bool:
        return worker.memory_domain == self._peer_domain

    def maps_peer_weights(self, worker: Worker) -> bool:
        is_relayed = self._context.config.topology == "relayed" and not worker.is_audit_worker
        return self.is_beside_peer(worker) and not is_relayed

    def list_supplied_domains(self) -> set[str]:
        """Return those that can hold the step's weights besides another step's.

        Where a dedicated owner is unfit, the step's first worker takes over its role.
        """
        counts = Counter(
            worker.memory_domain
            for worker in self._workers
            if worker.registration.is_aggregator and not worker.plan.only_verifies_weights
        )
        domains = self.owners.keys() | {host for host, count in counts.items() if count > 1}
        if not self._context.plan.keeps_weights:
            domains = {host for host, caches in self.caches.items() if all(caches)}
        return domains | (
            {self._peer_domain} if self._context.config.topology != "relayed" else set()
        )

    def is_direct(self, worker: Worker) -> bool:
        """Return whether `worker` exchanges weights and sums with the peer only."""
        mode = self._context.config.topology
        is_local = self.is_beside_peer(worker) and self.is_small(worker)
        is_bypassing = worker in self._bypassing or worker.is_audit_worker
        return mode == "direct" or (mode == "auto" and is_local) or is_bypassing

    def is_small(self, worker: Worker) -> bool:
        """Return whether the peer can afford traffic of each worker like `worker`."""
        is_local = self.is_beside_peer(worker)
        workers = self.list_workers(worker.memory_domain) if is_local else self._workers
        return len(workers) <= MAX_DIRECT_WORKERS

    def is_listening(self, worker: Worker) -> bool:
        """Return whether `worker` can have a role for other hosts."""
        has_address = (
            worker.registration.address is not None and worker not in self._untrusted_workers
        )
        return has_address and self.reachability.is_accepting(worker.memory_domain)

    def is_isolated(self, worker: Worker) -> bool:
        """Return whether `worker` can connect only to the peer and within its own machine."""
        return worker.memory_domain in self.reachability.isolated

    def select_relays(self, workers: Iterable[Worker]) -> list[Worker]:
        """A relay delays many workers, so less silence rules it out if another remains."""
        estimator = self._estimator
        usable = [w for w in workers if self.can_serve_hosts(w) and self.is_listening(w)]
        prompt = [w for w in usable if not estimator.is_overdue(w)]
        # A lone worker that lacked the previous weights has no deltas, and would send whole chunks.
        # One that has been overdue is probably throttled, which its next report may not show yet.
        self._proven_relays.intersection_update(prompt)
        proven = [w for w in prompt if w in self._proven_relays or not w.is_lone]
        return proven if 2 * len(proven) > len(prompt) else prompt or usable

    def can_serve_hosts(self, worker: Worker) -> bool:
        return worker in self._fit_workers and not self._estimator.is_slow(worker)

    def can_hold(self, node: Node, worker: Worker) -> bool:
        """However slow a host is, adding its sums there is faster than sending each elsewhere."""
        return worker in self.servers if node.is_local else self.can_serve_hosts(worker)

    def find_address(self, sender: Worker, receiver: Worker) -> str | None:
        """Return None if `sender` cannot connect to `receiver`."""
        if sender.memory_domain == receiver.memory_domain and receiver.registration.local_address:
            return receiver.registration.local_address
        can_connect = self.is_listening(receiver) and not self.is_isolated(sender)
        return receiver.registration.address if can_connect else None
