# promtool test rules deploy/prometheus/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: a failure alerts only if it lasts
    interval: 1m
    input_series:
      - {series: 'weft_link_failed{link="leaf3>spine7"}', values: 0 1 1 1}
      - {series: 'weft_link_failed{link="leaf1>spine2"}', values: 0 0 1 0}
      - {series: 'weft_link_of_failed_switch{link="leaf3>spine7"}', values: 0x3}
    alert_rule_test:
      - eval_time: 3m
        alertname: WeftLinkFailed
        exp_alerts:
          - exp_labels: {severity: warning, link: leaf3>spine7}
            exp_annotations:
              summary: leaf3>spine7 is out of use. See weft status; drain it before the repair.

  - name: a dead spine is one alert
    interval: 1m
    input_series:
      - {series: 'weft_link_failed{link="leaf3>spine7"}', values: 1x3}
      - {series: 'weft_link_of_failed_switch{link="leaf3>spine7"}', values: 1x3}
      - {series: 'weft_node_up{node="spine7"}', values: 0x3}
      - {series: 'weft_switch_failed{node="spine7"}', values: 1x3}
    alert_rule_test:
      - {eval_time: 3m, alertname: WeftLinkFailed, exp_alerts: []}
      - {eval_time: 3m, alertname: WeftNodeSilent, exp_alerts: []}
      - eval_time: 3m
        alertname: WeftSwitchFailed
        exp_alerts:
          - exp_labels: {severity: critical, node: spine7}
            exp_annotations:
              summary: spine7 has failed, with all its links. Restart or replace it.

  - name: a dead plane is one alert
    interval: 1m
    input_series:
      - {series: 'weft_node_up{node="leaf7"}', values: 0x3}
      - {series: 'weft_switch_failed{node="leaf7"}', values: 1x3}
      - {series: 'weft_switch_of_failed_plane{node="leaf7"}', values: 1x3}
      - {series: 'weft_plane_failed{node="plane1"}', values: 1x3}
    alert_rule_test:
      - {eval_time: 3m, alertname: WeftSwitchFailed, exp_alerts: []}
      - {eval_time: 3m, alertname: WeftNodeSilent, exp_alerts: []}
      - eval_time: 3m
        alertname: WeftPlaneFailed
        exp_alerts:
          - exp_labels: {severity: critical, node: plane1}
            exp_annotations:
              summary: plane1 has failed, with all its leaves. Jobs go on by the other planes.

  - name: discards alert only if they go on
    interval: 1m
    input_series:
      - {series: 'weft_host_discarded_packets_total{node="host3",reason="replayed"}', values: 0+600x15}
      - {series: 'weft_host_discarded_packets_total{node="host4",reason="stale"}', values: 0 900x14}
    alert_rule_test:
      - eval_time: 15m
        alertname: WeftPacketsDiscarded
        exp_alerts:
          - exp_labels: {severity: warning, node: host3, reason: replayed}
            exp_annotations:
              summary: "host3 keeps discarding packets: replayed."

  - name: a standby is no leader
    interval: 1m
    input_series:
      - {series: 'weft_controller_serving{instance="a"}', values: 1 1 1 stale}
      - {series: 'weft_controller_serving{instance="b"}', values: 0x8}
    alert_rule_test:
      - {eval_time: 2m, alertname: WeftNoController, exp_alerts: []}
      - eval_time: 6m
        alertname: WeftNoController
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: No controller is serving. Transfers go on, but joins and drains must wait.

  - name: a standby may restart, but not stay away
    interval: 1m
    input_series:
      - {series: 'weft_controller_problems{instance="a"}', values: 0 1 0 1x5}
    alert_rule_test:
      - {eval_time: 3m, alertname: WeftControllersUnfit, exp_alerts: []}
      - eval_time: 6m
        alertname: WeftControllersUnfit
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: Two controllers lead, or a standby could not take over. See weft status.

  - name: slow steps alert, and small ones do not
    interval: 1m
    input_series:
      - {series: 'weft_recent_step_seconds{instance="large"}', values: 30x12}
      - {series: 'weft_recent_step_ideal_seconds{instance="large"}', values: 20x12}
      - {series: 'weft_recent_step_seconds{instance="small"}', values: 3x12}
      - {series: 'weft_recent_step_ideal_seconds{instance="small"}', values: 0.1x12}
    alert_rule_test:
      - eval_time: 11m
        alertname: WeftStepsSlow
        exp_alerts:
          - exp_labels: {severity: warning, instance: large}
            exp_annotations:
              summary: Steps take 1.50 times their ideal.

  - name: a drain that hosts must use alerts at once
    interval: 1m
    input_series:
      - {series: weft_drain_in_use, values: 0 0 1}
    alert_rule_test:
      - {eval_time: 1m, alertname: WeftDrainInUse, exp_alerts: []}
      - eval_time: 2m
        alertname: WeftDrainInUse
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: Some hosts have no path left but a drained one. Unplug nothing; see weft status.
