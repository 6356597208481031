# Example alerts, for a night that runs once a day on snapshots named night-*.
# The rules that name those need `phantom grant 'night-*' --user prometheus`.
groups:
  - name: phantom-nights
    rules:
      - alert: PhantomNightIsMissing
        expr: >-
          max(phantom_leader) == 1
          unless min(phantom_good_night_age_seconds{graph=~"night-.*"}) < 26 * 3600
        for: 10m
        annotations: {summary: No night has ended with all its jobs done for 26 hours}
      - alert: PhantomLoadFailed
        expr: max(phantom_failed_loads) > max(phantom_failed_loads offset 1h)
        annotations: {summary: "A load has not succeeded; `phantom failed-loads` says why"}
      - alert: PhantomSnapshotShrank
        expr: >-
          (phantom_snapshot_rows and topk(1, -phantom_snapshot_age_seconds{graph=~"night-.*"}))
          < 0.8 * scalar(max(max_over_time(phantom_snapshot_rows{graph=~"night-.*"}[3d])))
        annotations: {summary: "{{ $labels.graph }} lacks a fifth of the rows of recent nights"}
      - alert: PhantomJobsWait
        expr: max(phantom_longest_wait_seconds) > 4 * 3600
        annotations: {summary: "A job has waited for four hours; `phantom jobs` says why"}
  - name: phantom-cluster
    rules:
      - alert: PhantomHasNoLeader
        expr: absent(phantom_leader == 1)
        for: 2m
      - alert: PhantomLeaderWaits
        expr: phantom_catalogue_waits == 1
        for: 2m
        annotations: {summary: "`phantom status` names the machines to start"}
      - alert: PhantomSnapshotIsLost
        expr: phantom_lost_snapshots > 0
        for: 2m
      - alert: PhantomCopiesAreMissing
        expr: phantom_under_replicated > 0
        for: 30m
      - alert: PhantomNodeIsDownOrSlow
        expr: phantom_node_up == 0 or phantom_node_slow == 1
        for: 15m
