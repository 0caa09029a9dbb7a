# Weft steers round most faults by itself, so most of these ask for a repair, not for a page.
groups:
  - name: weft
    rules:
      - alert: WeftLinkFailed
        expr: weft_link_failed == 1 unless weft_link_of_failed_switch == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.link }} is out of use. See weft status; drain it before the repair."

      - alert: WeftLinkLossy
        expr: weft_link_loss_ratio > 0 and weft_link_failed == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.link }} loses packets but is still in use. Plan its repair."

      - alert: WeftLinkFlapping
        expr: changes(weft_link_relapses[15m]) >= 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.link }} keeps failing soon after it comes back. Drain it."

      - alert: WeftLinkSlow
        expr: weft_link_speed_ratio < 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.link }} runs at {{ $value | humanizePercentage }} of its rate."

      - alert: WeftPlaneFailed
        expr: weft_plane_failed == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} has failed, with all its leaves. Jobs go on by the other planes."

      - alert: WeftSwitchFailed
        expr: weft_switch_failed == 1 unless weft_switch_of_failed_plane == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} has failed, with all its links. Restart or replace it."

      - alert: WeftNodeSilent
        expr: weft_node_up == 0 unless weft_switch_failed == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} does not answer the controller."

      - alert: WeftHostMismatch
        expr: weft_host_mismatch == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has another key, cluster file or protocol. See weft status."

      - alert: WeftPacketsDiscarded
        expr: rate(weft_host_discarded_packets_total[5m]) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} keeps discarding packets: {{ $labels.reason }}."

      - alert: WeftOperationStalled
        expr: weft_longest_stall_seconds > 30
        labels: {severity: critical}
        annotations:
          summary: "An operation makes no progress. weft status names the rank that it waits for."

      - alert: WeftStepsSlow
        # Small operations are bound by latency, so the ideal must add up to a second or more.
        expr: weft_recent_step_seconds / (weft_recent_step_ideal_seconds > 1) > 1.3
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: 'Steps take {{ $value | printf "%.2f" }} times their ideal.'

      - alert: WeftDrainInUse
        expr: weft_drain_in_use == 1
        labels: {severity: warning}
        annotations:
          summary: "Some hosts have no path left but a drained one. Unplug nothing; see weft status."

      - alert: WeftNoController
        expr: absent(weft_controller_serving == 1)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "No controller is serving. Transfers go on, but joins and drains must wait."

      - alert: WeftControllersUnfit
        expr: weft_controller_problems > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Two controllers lead, or a standby could not take over. See weft status."

      - alert: WeftStoreFailing
        expr: weft_controller_store_up == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The controller at {{ $labels.instance }} cannot use SQLite or etcd."
