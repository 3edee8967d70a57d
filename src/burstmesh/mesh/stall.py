"""Describes what a peer's current step is waiting for."""

from burstmesh.mesh.consensus.paxos import get_majority
from burstmesh.mesh.consensus.recovery import get_recovery_counts
from burstmesh.mesh.messages import Heartbeat
from burstmesh.mesh.node import MeshNode
from burstmesh.mesh.transfer_wait import find_transfer_wait


def describe_wait(node: MeshNode, pool_wait: str) -> str:
    """`pool_wait` describes what the pool is waiting for."""
    consensus, replica, step = node.consensus, node.replica, node.replica.step
    if node.is_finished and node.faults.loss_halt.verdict:
        return f"a majority's amendment: {node.faults.loss_halt.verdict}"
    is_paused = replica.head.step < replica.run.last_step
    is_fencing = consensus.state.is_fencing
    if node.is_finished and not is_fencing and (is_paused or node.decisions.is_run_finished):
        return "nothing: the last step is committed"
    if node.disk.error:
        return f"{'disk space' if node.disk.is_full else 'the disk'}: {node.disk.error}"
    if replica.fault:
        return f"restoring the state after a fault of this machine: {replica.fault}"
    if node.decision.rejected_hash:
        return "a proposal whose checksum this peer can reproduce"
    if download := node.catch_up.download:
        return f"catching up: fetching the snapshot of step {download.step}"
    if node.catch_up.is_step_unavailable:
        return (
            f"catching up: no reachable member holds step {step} of {node.catch_up.known_step}, "
            "so it must be computed again"
        )
    if node.catch_up.known_step > step:
        return f"catching up: at step {replica.head.step} of {node.catch_up.known_step}"
    if (pinned_step := node.membership.pinned_members_step) > node.membership.step:
        return f"catching up: needs step {pinned_step}, which changed the members, from a member"
    if node.leadership.is_slow:
        return "this peer's disk or CPU, which is much slower than the other members'"
    if lost_step := node.members.uncertain_step:
        return f"a member's copy of the record of step {lost_step}, which is corrupt here"
    if not node.membership.is_member:
        return "membership: this peer's key is not among the committed members"
    if consensus.name in consensus.absent_names:
        return "membership: this fork refuses this peer's key, which its parent has dropped"
    if node.is_finished and not (consensus.is_recovering or is_fencing):
        return f"a majority to confirm that step {replica.head.step} is the last"
    if majority_wait := _describe_missing_majority(node):
        return majority_wait
    if consensus.is_recovering:
        return _describe_recovery(node)
    if names := node.catch_up.log_exchange.list_holders():
        return f"the records from step {step} on, which {', '.join(names)} has logged"
    if node.decisions.lacks_fork_step:
        fork_step = node.decisions.fork_step
        return f"a member that holds step {fork_step}, where this fork begins"
    if is_fencing:
        return _describe_fence(node)
    if node.decisions.is_fork_undecided:
        return "a majority for one list of amendments, which a fork's first step needs"
    if node.contribution.are_weights_disputed:
        return "another lab to confirm this peer's weights digest, which one has contradicted"
    if node.leadership.leader is None:
        names = [name for name, h in node.neighbors.reachable.items() if h.faults.fault_count]
        return "the election of a leader" + f"; faults of {', '.join(names)}" * bool(names)
    return _describe_step_wait(node, pool_wait)


def has_steps_left(node: MeshNode, heartbeat: Heartbeat) -> bool:
    """False for a member that pauses at its `until_step` while this peer goes on."""
    return heartbeat.last_step >= node.replica.step or node.is_finished


def _describe_missing_majority(node: MeshNode) -> str | None:
    names, own_name = node.membership.names, node.settings.name
    voters = [own_name] + [
        name
        for name, heartbeat in node.neighbors.reachable.items()
        if name in names
        and (heartbeat.is_ready or node.consensus.is_recovering)
        and has_steps_left(node, heartbeat)
    ]
    if len(voters) >= get_majority(len(names)):
        return None
    missing = ", ".join(name for name in names if name not in voters)
    return f"no majority: {len(voters)} of {len(names)}, missing {missing}"


def _describe_recovery(node: MeshNode) -> str:
    consensus = node.consensus
    if consensus.get_needed_record():
        return f"recovering: fetching the accepted gradient of step {consensus.step}"
    counts = get_recovery_counts(len(consensus.members))
    recovered_count, any_count = (count - len(consensus.absent_names) for count in counts)
    needed = f"{any_count} others"
    if recovered_count < any_count:
        needed += f" or {recovered_count} recovered ones"
    absent_names = consensus.absent_names
    missing = ", ".join(n for n in consensus.list_missing_replies() if n not in absent_names)
    return f"recovering: needs replies from {needed}, missing {missing}"


def _describe_fence(node: MeshNode) -> str:
    consensus = node.consensus
    count = get_recovery_counts(len(consensus.members))[1] - len(consensus.absent_names)
    present_names = {consensus.name, *consensus.absent_names, *node.control.list_fence_holders()}
    missing = ", ".join(name for name in consensus.members if name not in present_names)
    return f"recovering: needs {count} others to log the fence of a cold start, missing {missing}"


def _describe_step_wait(node: MeshNode, pool_wait: str) -> str:
    step_id = node.replica.next_step_id
    plan, all_reduce = node.steps.get_plans().get(step_id.step), node.steps.get_all_reduce(step_id)
    if node.steps.get_step(step_id.step).has_required_repetition:
        return f"this peer's pool to repeat a task: {pool_wait}"
    if repetition_wait := node.driver.gate.describe_wait():
        return repetition_wait
    if all_reduce.is_complete:
        return f"the vote on step {step_id.step}, led by {node.leadership.leader}"
    if node.contribution.corpus_error:
        return f"the corpus: {node.contribution.corpus_error}"
    if plan is None:
        return f"a plan from {node.leadership.leader}"
    if failures := [f for f in node.faults.divergence.failures if f.step_id == step_id]:
        return f"another lab to repeat the shards of {failures[0].name}: {failures[0].message}"
    if any(w.is_computing and w.step.number <= step_id.step for w in node.contribution.open_steps):
        return f"this peer's pool: {pool_wait}"
    if token_wait := node.driver.tokens.describe_wait(step_id.step):
        return f"the corpus: {token_wait}"
    computing = {
        assignment.name
        for assignment in plan.assignments
        if not assignment.is_probe
        and (heartbeat := node.neighbors.reachable.get(assignment.name))
        and heartbeat.pool.working_step <= step_id.step
        and assignment.shards not in heartbeat.pool.computed
    }
    if computing:
        return f"the pools of {', '.join(sorted(computing))}"
    chunks = f"{len(all_reduce.list_unfinished())} gradient chunks"
    if not (wait := find_transfer_wait(node)):
        return f"{chunks}, which their owners are adding"
    senders, recipients = ", ".join(wait.senders), ", ".join(wait.recipients)
    if len(wait.recipients) > 1:
        return f"{chunks} from {senders}"
    if len(wait.senders) > 1:
        return f"{chunks} on the links to {recipients}"
    return f"{chunks} from {senders} to {recipients}"
