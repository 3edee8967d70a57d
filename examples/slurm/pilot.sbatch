#!/bin/sh
# A pilot job of eight workers, for a peer that cannot run sbatch itself (see batch.toml). It
# requeues itself until the run has finished, its credential is revoked or has expired, or you
# cancel it.
#
#   burstmesh credential PEER_DIR --output ~/burstmesh-credential
#   sbatch --array=1-25 pilot.sbatch peer.example.org:7300 ~/burstmesh-credential
#
#SBATCH --job-name=burstmesh
#SBATCH --cpus-per-task=8
# Eight workers and two aggregators at 2 GiB each, and the two processes that supervise them.
# The workers share their weights, which leaves room for two weight caches at 355M parameters.
#SBATCH --mem=20720M
#SBATCH --time=12:00:00
# --requeue covers preemption and node failures, but not the time limit. USR1 announces that.
#SBATCH --requeue
#SBATCH --signal=B:USR1@20
#SBATCH --open-mode=append

# In an array's last job, SLURM_JOB_ID is the array's id, which scontrol applies to every job.
job_id=${SLURM_ARRAY_JOB_ID:-$SLURM_JOB_ID}${SLURM_ARRAY_TASK_ID:+_$SLURM_ARRAY_TASK_ID}

# Slurm stops a requeued or cancelled job with SIGTERM. The workers need time to hand off.
trap 'scontrol requeue "$job_id"' USR1
trap 'kill "$pilot_id" 2>/dev/null; wait; exit' TERM

# One worker for each CPU, as far as the memory holds their caps. Under MaxMemPerCPU, Slurm adds
# CPUs to a job, but no memory.
memory_mib=${SLURM_MEM_PER_NODE:-$((SLURM_MEM_PER_CPU * SLURM_CPUS_ON_NODE))}
worker_count=$((memory_mib / 2048 - 2))
[ "$worker_count" -gt 0 ] || worker_count=1
[ "$worker_count" -le "${SLURM_CPUS_PER_TASK:-1}" ] || worker_count=${SLURM_CPUS_PER_TASK:-1}

burstmesh worker --peer "$1" --credential-file "$2" --workers "$worker_count" \
    --worker-memory 2GiB --idle-timeout 600 --failure-timeout 600 --finished-status 3 &
pilot_id=$!

# USR1 interrupts `wait`, with status 138.
until wait "$pilot_id"; status=$?; [ "$status" -ne 138 ]; do :; done

trap '' TERM
case $status in
2) # The credential or an option is invalid.
    exit 2 ;;
3) # The run has finished, so the array's waiting jobs have nothing to do.
    scancel --state=PENDING "${SLURM_ARRAY_JOB_ID:-$SLURM_JOB_ID}" 2>/dev/null
    exit 0 ;;
0 | 143) # SIGTERM has reached the pilot first.
    exit 0 ;;
*) # The run is stalled (75), or this node is faulty. Free the allocation, and try again later.
    scontrol requeue "$job_id"
    scontrol update JobId="$job_id" StartTime=now+15minutes ;;
esac
