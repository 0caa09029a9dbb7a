# Scrapes a Weft fabric. List every controller, standbys too: `weft status` prints the address.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: weft
    static_configs:
      - targets: &controllers ["127.0.0.1:7101"]

  # The counters of links and hosts, in a fabric of over 2,048 hosts. Otherwise these are empty.
  - job_name: weft-parts
    static_configs:
      - {targets: *controllers, labels: {part: "0"}}
      - {targets: *controllers, labels: {part: "1"}}
      - {targets: *controllers, labels: {part: "2"}}
      - {targets: *controllers, labels: {part: "3"}}
      - {targets: *controllers, labels: {part: "4"}}
      - {targets: *controllers, labels: {part: "5"}}
      - {targets: *controllers, labels: {part: "6"}}
      - {targets: *controllers, labels: {part: "7"}}
      - {targets: *controllers, labels: {part: "8"}}
      - {targets: *controllers, labels: {part: "9"}}
      - {targets: *controllers, labels: {part: "10"}}
      - {targets: *controllers, labels: {part: "11"}}
      - {targets: *controllers, labels: {part: "12"}}
      - {targets: *controllers, labels: {part: "13"}}
      - {targets: *controllers, labels: {part: "14"}}
      - {targets: *controllers, labels: {part: "15"}}
    relabel_configs:
      - {source_labels: [part], target_label: __param_part}
