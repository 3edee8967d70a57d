# Alerts for the peers' /metrics. Scrape them as the job "burstmesh", and list this file under
# rule_files. Check a change with: promtool test rules rules_test.yml
groups:
  - name: burstmesh
    rules:
      - alert: BurstmeshStalled
        # Set the limits to at least ten step times. seconds_since_commit starts at 0 in each
        # process, so the second condition compares steps, across restarts.
        expr: >
          (burstmesh_seconds_since_commit > 300 and burstmesh_step < burstmesh_last_step)
          or (
            max_over_time(burstmesh_step[10m]) == max_over_time(burstmesh_step[10m] offset 10m)
            and max_over_time(burstmesh_step[10m]) < max_over_time(burstmesh_last_step[10m])
          )
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: No step is being committed. `burstmesh status` names the cause.

      - alert: BurstmeshPeerDown
        expr: up{job="burstmesh"} == 0
        for: 5m
        labels:
          severity: critical
        annotations:
          summary: The peer does not answer, so the other alerts cannot fire for it.

      - alert: BurstmeshPeerNotStarted
        # A starting peer reports only burstmesh_healthy. Allow for the restore of a large model.
        expr: burstmesh_healthy == 0 unless burstmesh_step
        for: 10m
        labels:
          severity: critical
        annotations:
          summary: The peer has not finished its start. Its log names any wait for its disk.

      - alert: BurstmeshPoolEmpty
        # The other labs take over the shards, so the mesh does not stall. A lab that runs no
        # workers on purpose removes this rule.
        expr: >
          sum without (state) (max_over_time(burstmesh_workers{state!~"launching|aggregator"}[10m])) == 0
          and max_over_time(burstmesh_step[10m]) < max_over_time(burstmesh_last_step[10m])
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: No worker is connected to this peer. Check its pilots or its launcher.

      - alert: BurstmeshLossSpike
        expr: burstmesh_loss > 1.2 * quantile_over_time(0.5, burstmesh_loss[1h])
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: The training loss is over 20% above its median of the last hour.

      - alert: BurstmeshMajorityAtRisk
        # A mesh of one or two members always needs all of them.
        expr: >
          sum without (member) (burstmesh_member_voting)
          <= floor(count without (member) (burstmesh_member_voting) / 2) + 1
          and count without (member) (burstmesh_member_voting) > 2
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: The mesh cannot lose another voting member without stalling.
