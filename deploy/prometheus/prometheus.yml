# The admin listener is on loopback, so this Prometheus runs on the node's machine.
global:
  scrape_interval: 5s
  evaluation_interval: 5s
  # Names this machine in notifications.
  external_labels: {node: replica-0}
alerting:
  alertmanagers:
    - static_configs:
        - targets: ["127.0.0.1:9093"]
rule_files:
  - alerts.yml
scrape_configs:
  - job_name: mixvote
    static_configs:
      - targets: ["127.0.0.1:7003"]
