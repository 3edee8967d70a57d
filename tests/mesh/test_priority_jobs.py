from burstmesh.mesh.priority_jobs import PriorityJobs
from burstmesh.testbed.simulator.runtime import Process, World


def test_jobs_of_an_older_step_overtake_queued_ones_and_keep_their_order():
    world, results = World(0), []
    jobs = PriorityJobs(Process(world, "peer"), "coding", thread_count=1)
    for step, name in [(8, "c"), (8, "d"), (7, "a"), (7, "b")]:
        jobs.submit_job((step,), name.upper, results.append)
    assert world.run_until(lambda: len(results) == 4, 10)
    assert results == ["A", "B", "C", "D"]
