rule_files: [rules.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'burstmesh_seconds_since_commit{instance="stalled"}', values: 0+60x30 }
      - { series: 'burstmesh_step{instance="stalled"}', values: 5x30 }
      - { series: 'burstmesh_last_step{instance="stalled"}', values: 9x30 }
      - { series: 'burstmesh_seconds_since_commit{instance="finished"}', values: 0+60x30 }
      - { series: 'burstmesh_step{instance="finished"}', values: 9x30 }
      - { series: 'burstmesh_last_step{instance="finished"}', values: 9x30 }
      - series: 'burstmesh_step{instance="restarting"}'
        values: 5x2 stale 5x2 stale 5x2 stale 5x2 stale 5x2 stale 5x2 stale 5x2 stale 5x2 stale
      - series: 'burstmesh_last_step{instance="restarting"}'
        values: 9x2 stale 9x2 stale 9x2 stale 9x2 stale 9x2 stale 9x2 stale 9x2 stale 9x2 stale
      - { series: 'burstmesh_step{instance="empty"}', values: 0+1x30 }
      - { series: 'burstmesh_last_step{instance="empty"}', values: 99x30 }
      - { series: 'burstmesh_workers{instance="empty", state="idle"}', values: 2x5 0x25 }
      - { series: 'burstmesh_workers{instance="empty", state="launching"}', values: 2x30 }
      - { series: 'burstmesh_workers{instance="empty", state="aggregator"}', values: 1x30 }
      - { series: 'burstmesh_workers{instance="finished", state="idle"}', values: 0x30 }
      - { series: 'burstmesh_workers{instance="stalled", state="idle"}', values: 2x30 }
      - { series: 'burstmesh_workers{instance="stalled", state="slow"}', values: 0x30 }
      - { series: 'burstmesh_healthy{instance="starting"}', values: 1x10 0x20 }
      - { series: 'burstmesh_healthy{instance="stalled"}', values: 0x30 }
      - { series: 'up{job="burstmesh", instance="down"}', values: 1x10 0x20 }
      - { series: 'burstmesh_loss{instance="spike"}', values: 3x20 4x10 }
      - { series: 'burstmesh_loss{instance="falling"}', values: 9-0.2x30 }
      - { series: 'burstmesh_member_voting{instance="three", member="a"}', values: 1x30 }
      - { series: 'burstmesh_member_voting{instance="three", member="b"}', values: 1x30 }
      - { series: 'burstmesh_member_voting{instance="three", member="c"}', values: 1x10 0x20 }
      - { series: 'burstmesh_member_voting{instance="one", member="a"}', values: 1x30 }
    promql_expr_test:
      - expr: ALERTS
        eval_time: 4m
        exp_samples: []
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - { labels: '{alertname="BurstmeshStalled", instance="stalled"}', value: 1 }
          - { labels: '{alertname="BurstmeshStalled", instance="restarting"}', value: 1 }
          - { labels: '{alertname="BurstmeshPoolEmpty", instance="empty"}', value: 1 }
          - { labels: '{alertname="BurstmeshPeerDown", instance="down"}', value: 1 }
          - { labels: '{alertname="BurstmeshPeerNotStarted", instance="starting"}', value: 1 }
          - { labels: '{alertname="BurstmeshLossSpike", instance="spike"}', value: 1 }
          - { labels: '{alertname="BurstmeshMajorityAtRisk", instance="three"}', value: 1 }
